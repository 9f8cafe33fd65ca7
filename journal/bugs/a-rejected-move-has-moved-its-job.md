# A queued move is rejected although its job has moved

**Found** by a model that played the limits which this journal admits on real processes.

**Symptom.** A move also set a job's start, while the office changed its end. A rule about the two then refused the edit, but the job was in its new space.

**Cause.** The edit was tried, its record was moved, and its fields were then written there, in three commits. A write or a new rule could come between any two.

**A first fix only narrowed it.** The old space says at which position it tried the edit, and freezes the record only if neither that nor any below it has changed since. That stays, since the `allow` rules are asked only in the trial. But a write that met the frozen record followed it, and could still come before the fields.

**The fix.** The edit travels with its record. It is stored with the unfinished move, so it outlives its carrier. The new space decides it in the transaction that takes the record in. If it is not applied, that transaction is dropped, and a second one refuses the move. The seats of any entries that the edit adds to the record's lists travel too. The carrier then sends the edit again as before, and finds its receipt.
We found the same mistake in an edit that also writes a record which stays behind. It was rejected as `parted` after its record had moved, with no race at all. Now nothing moves.

| Option | Outcome, by reasoning |
|---|---|
| Ask no rule once the record has moved | The job would break a `valid` rule |
| Keep other writers waiting until the fields have come | A new rule would still part them, and a carrier that died would block the job |
| Write the fields as the record is frozen | The new space can still refuse it |
| **Decide the edit in the commit of the arrival** | One commit decides both |

It needs no gate. The edit is a later field of the move's row and of its parcel, so a node of release 0.4 passes over it and works as it did.

**Tests.** `TestAMoveIsGivenUpIfANewRuleRefusesItsFields`, `TestNoEditComesBetweenAMoveAndItsFields` and `TestAMoveIsGivenUpIfItsEditWritesARecordThatStays` in [`transfer_test.go`](../../internal/shard/routing/transfer_test.go) fail without it. Both scripts that showed the bug pass.
On a real node, eleven kinds of field gave the same results before and after, and a photo among the fields reached the new space. With eight kills during 150 queued moves, no job was ever seen there without its fields, and each counted once. We played no cluster, and no mix of releases.

**Cost.** The edit is copied into the order, the freeze and the parcel. Its last step no longer logs it. A refused arrival drops what the leader had cached of the new space. None of that was timed.

**What is left.** An edit that is decided again does not travel, since its kept copy is in a third place and its second decision would be logged. Nor does one from a copy of release 0.1, whose cursors the carrier must renumber first. After 64 waits, a move also goes without its edit, so that it ends. Those can still part from their fields.

**Review.** A model tested the arrival's commit on real nodes. Six devices, two of them with the SDK of 0.4, queued moves with fields while a program raced them and three nodes were killed and paused. On 0.5 alone, all of 460 moves took effect whole or not at all.
With nodes of 0.4 among them, no field of 1,384 moves was lost or counted twice, and 37 were rejected after their record had moved, as in 0.4. Four restores of backups that were taken amid 124 moves ended exact.
Of 24 kinds of move, with lists, entities, chains and a text of 900 KB, all gave the same records and verdicts as on 0.4. The twin stories, 11 seeds of the simulator and three runs of the fault suite with moves passed, though none of those queues a move. Scoped readers of the new space were not played.

[A script](../../lab/open/admitted/move-that-an-admin-applies-again-is-rejected-after-its-job-has-moved.mjs) shows what is left, for a move that an admin applies again.
