# Expiry changes the base of an import whose write was merged

**Found** by the law of imports, at seeds 5000308 and 6000465, and at seed 0 once hidden values had more conflicts to settle.

**Symptom.** While only imports had written a record, an upsert compared its row with the record as it stood. After expiry it compared it with their writes as they were written, which differ if one was merged.

**Cause.** The shortcut for records that only imports have written did not ask whether any write had been merged.

**Fix.** It is taken only if no step has logged other cells than its writes.

**Test.** [`imported_test.go`](../../model/resolve/imported_test.go).

**Cost.** Such a record is compared by its bases, as is one that somebody else has written.

**The law itself** replays a history that was drawn for a device, with an import in its place, and failed if a conflict that the history settles was then missing, as at seeds 21 and 6000058. It now passes over that step, and checks all that it did before.
