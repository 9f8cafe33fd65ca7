# The fault suite judged a correction by lenses that were amended later

**How it showed.** `fleet faults --seed 11910`, at `4e60632f`, failed P1 once: "an edit is not logged as it was written". A write to `east` on top of a rejected one was logged with that one's base, null.

**Cause.** The mistake was the checker's. Section 8.9 lets a server do that if the slot still has that value. The checker worked out the slot's value with the catalog of the end of the run, and the lens for `east` had been replaced after the edit was logged.

**Fix.** The checker uses the lenses of the revision at which the edit was logged. With that one change the same history passes. The product did not change.

**Test.** `TestACorrectionIsJudgedByTheLensesOfItsTime` in `lab/history/check_replay_test.go`. Without the fix it refuses the right base, and accepts a wrong one.

**Cost.** None.
