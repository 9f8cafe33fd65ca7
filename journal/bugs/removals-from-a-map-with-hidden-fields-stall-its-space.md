# Removals from a map with hidden fields stalled its space

**Found** by an independent reader of this round, in code that no release has had.

**Symptom.** 200 removals by an old app took 16 s to sync, against 1.8 s in release 0.4.

**Cause.** To name the author of each destroyed value, the resolver folded the field once for each of its last 128 writes.

**Fix.** It passes over writes that were only to the slot in which the values cannot be seen.

**Test.** The vectors of `destroyed.yaml` check who is named. No test checks the time.

**Cost.** If each hidden value was written by an edit of its own, a removal can still take up to 128 folds.
