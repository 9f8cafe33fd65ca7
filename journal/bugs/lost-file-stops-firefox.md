# In Firefox, one lost file of a large row made every launch fail

**How it showed.** Firefox keeps a row of over 1 MiB in a file of its own. We deleted one. The store could then not be read, so no pending edit could be reached.

**Cause.** Firefox reports that as an `UnknownError`, and the adapter knew only [Chromium's errors](lost-file-stops-a-launch.md).

**Fix.** A row of records that fails in that way, first among its neighbours and then by itself, counts as lost. It is repaired as any damaged row is.
That is left open for any other row, and so for an encrypted store, whose rows all look alike. The same error stands for faults that pass, and to take one of those for a loss would delete a pending edit.

**Test.** The two under "in Firefox, a lost file" in `js/client/test/engines/engines.test.ts`, which `make test-browsers` runs. The second is what is left, and is expected to fail.

**Cost.** In any browser, a passing fault that strikes a row of records twice makes the device download its spaces again, and lack those records until then.

**Review.** In Firefox, the first test passes, and fails with the fix undone. We read the rest and ran no new case. The adapter gives up only a row of records, which it has tried to read by itself,
and the repair then marks every space as damaged and deletes no readable edit for it. We found no fault.
