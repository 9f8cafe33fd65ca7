# A tab that stopped while it read the store, or stored a file, held up the others

**How it showed.** In Chromium and WebKit, with one script stuck just after such a request, another could not save its edit or its photo. A tab's first edit reads among the files, so either could hold that up. Nothing was lost.

**Cause.** Only commits of rows ended without their page. Any other transaction stayed open until its page had heard of every request.

**Fix.** Every request now goes the way of a commit. A launch reads its rows in short transactions, and reads them again in one if the revision has changed meanwhile.

**Test.** "a tab holds up no other if it stops" in `js/client/test/engines/engines.test.ts`, which `make test-browsers` runs in Firefox and WebKit too, and "IndexedDB gives the rows of one moment…" in `js/client/test/storage/adapters.test.ts`.

**Cost.** In Firefox and WebKit, rows and files pass through the worker, and are copied once more. A launch during another tab's write reads everything twice, the second time in one block of the main thread. The second was not measured.
This is the CPU time of all the browser's processes to open a store, read it and close it, in milliseconds. Each is the median of seven samples, taken in turns on a busy machine. In Chromium the ranges overlap.

| Store | Chromium | Firefox | WebKitGTK |
|---|---|---|---|
| 20 MiB of records, in 640 rows | 240 before, 255 after | 100, 135 | 90, 130 |
| 10,000 pending edits | 185, 230 | 165, 305 | 305, 560 |

**Review.** In each of the three browsers, two writers raced through 600 commits with rows of up to 1.2 MB, while a third read the store over 100 times, and wrote and read a file.
Each commit was won once, and each read gave exactly the rows of its revision. But the tests let a worker stand for the tab, and [in WebKit a real page still holds up the others](stopped-page-blocks-webkit.md).
