# A restored tablet applied edits twice behind one that was forbidden

**Found by** the comparison of [late edits, together and one by one](../late-edits-together.md).

**How it showed.** Ana sent edits that were made with no user. One was `forbidden`, and a later one added 5 to a sum. The tablet was put back to a backup, and Bo sent them again in separate runs. The sum rose by 10.

**Cause.** A `forbidden` verdict says nothing of the next user, so Bo's edit was decided afresh. To [keep forged receipts out](forged-receipt-skips-anothers-edit.md), his first receipt ended all inheritance.
And if the writer's first run was the forbidden one, the space never noted Ana as a user of the device.

**Fix.** Behind a subject's own first receipt, an edit still inherits if the log shows this very edit. If the log shows its device and its time with other bytes, it is rejected as `writer_forgotten`.
A forger would have to foresee the millisecond of an edit. A space now notes the user at any run that is not forbidden.

**Test.** `inherited_test.go` in [decide](../../internal/shard/decide/inherited_test.go) and [routing](../../internal/shard/routing/inherited_test.go). Both fail without the fix.

**Cost.** Every run reads the row of its device's users, and every late edit lists its seat's guests. Neither was timed.

**What remains,** by reasoning. If the log no longer shows the edit, as when its record has moved again, it is still applied twice. To reject it then would let a forger have any launch's edits rejected.
The cure is to store, with a subject's first receipt, whether another user had the writer before, and to send that with each visit.
