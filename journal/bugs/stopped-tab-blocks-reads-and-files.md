# A tab that stopped while it read the store, or stored a file, held up the others

**How it showed.** In Chromium and WebKit, with one script stuck just after such a request, another could not save its edit or its photo. A tab's first edit reads among the files, so either could hold that up. Nothing was lost.

**Cause.** Only commits of rows ended without their page. Any other transaction stayed open until its page had heard of every request.

**Fix.** Every request now goes the way of a commit. A launch reads its rows in short transactions, and reads them again in one if the revision has changed meanwhile.

**Test.** "a tab holds up no other if it stops" in `js/client/test/engines/engines.test.ts`, which `make test-browsers` runs in Firefox and WebKit too, and "IndexedDB gives the rows of one moment…" in `js/client/test/storage/adapters.test.ts`.

**Cost.** In Firefox and WebKit, rows and files pass through the worker, and are copied once more. A launch during another tab's write reads everything twice, the second time in one block of the main thread. Neither was measured.
