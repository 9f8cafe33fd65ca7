# In Firefox, one lost file of a large row made every launch fail

**How it showed.** Firefox keeps a row of over 1 MiB in a file of its own. We deleted one. The store could then not be read, so no pending edit could be reached.

**Cause.** Firefox reports that as an `UnknownError`, and the adapter knew only [Chromium's errors](lost-file-stops-a-launch.md).

**Fix.** A row of records that fails in that way, first among its neighbours and then by itself, counts as lost. It is repaired as any damaged row is.
That cannot be done for any other row, or for an encrypted store, whose rows all look alike. The same error stands for faults that pass: without the SDK, a value whose file was moved away gave `UnknownError`, and was read whole once the file was back. To take that for a loss would delete a pending edit.

So the adapter now gives Firefox no row that needs a file. One of over 64 KiB is stored in pieces of that size, in one transaction. The size is so far below 1 MiB because the browser's encoding of an object can be many times as long as its JSON. Only a large row that release 0.1 wrote can still be in a file.

**Test.** `js/client/test/engines/firefox.test.ts`, which `make test-browsers` runs, and "where IndexedDB holds a large row in pieces…" in `js/client/test/storage/adapters.test.ts`.

**Cost.** In any browser, a passing fault that strikes a row of records twice makes the device download its spaces again, and lack those records until then.
In Firefox and WebKit, each write of a row first deletes a range of keys, and turns an object into JSON to learn its size. In three samples in Firefox, a commit of two rows took 2.6 to 3.0 ms, against 2.0 to 3.2 before. One of 5,000 rows took 1.0 to 1.3 s, against 0.4 to 0.8.

**Review.** The pieces have had no second reader. In Firefox, the test of lost records passes, and fails with the fix undone. We read the rest and ran no new case. The adapter gives up only a row of records, which it has tried to read by itself,
and the repair then marks every space as damaged and deletes no readable edit for it. We found no fault.
