# The check of the upgrade expected a move that is now refused

**Symptom.** Seed 4 of [the busy clusters](../../lab/upgrade/seeds.test.mjs) once ended with an inspection in `south:crew`, where release 0.1 had it in `east:crew`. Its sum was right. The runs that we then made of that seed passed.

**Cause.** The check repeats each request that had no answer when the cluster was killed, once on release 0.1 and once on the upgraded copy. This release
[refuses to move a record while a rule holds an edit to it](../../docs/reference/moves.md#what-moves), and release 0.1 moved it. So the two differ whenever the kill catches a move
of such a record before that has begun. The seed does not fix which requests the kill catches. The product was right.

**How we know.** The failed run kept no list of its requests. But the message shows that the record had one without an answer, and to add such a move by hand gave the same two lines in both of two runs.

**Change.** Every run now makes that move, if a record has a held edit. A record may be in another space than under release 0.1 only if its move got that refusal, or if two unanswered moves raced for it,
since either may be in the log that wins. It must still be in exactly one space, with the same sum. After a refusal, that space must list a held edit to it.
