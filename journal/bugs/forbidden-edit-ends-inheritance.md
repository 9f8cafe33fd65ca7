# A restored tablet applied edits twice behind one that was forbidden

**Found by** the comparison of [late edits, together and one by one](../late-edits-together.md).

**How it showed.** Ana sent edits that were made with no user. One was `forbidden`, and a later one added 5 to a sum. The tablet was put back to a backup, and Bo sent them again in separate runs. The sum rose by 10.

**Cause.** A `forbidden` verdict says nothing of the next user, so Bo's edit was decided afresh. To [keep forged receipts out](forged-receipt-skips-anothers-edit.md), his first receipt ended all inheritance.
And if the writer's first run was the forbidden one, the space never noted Ana as a user of the device.

**Fix.** Behind a subject's own first receipt, an edit still inherits if the log shows this very edit. If the log shows its device and its time with other bytes, it is rejected as `writer_forgotten`.
A forger would have to foresee the millisecond of an edit. A space now notes the user at any run that is not forbidden.

**Test.** `inherited_test.go` in [decide](../../internal/shard/decide/inherited_test.go) and [routing](../../internal/shard/routing/inherited_test.go). Both fail without the fix.

**Cost.** Every run reads the row of its device's users, and every late edit lists its seat's guests. Neither was timed.

**What remained.** If the log no longer showed the edit, because it had been trimmed or the record had moved again, the edit was still applied twice. Tests showed both, and a third way with no forbidden edit:
Bo sends the first edit, Ana the second from a backup, and Bo the second from another.

| Option | |
|---|---|
| Store, with a subject's first receipt, whether another user had the writer before | It was the plan. It misses the third way, in which the receipts are exactly those that a forger leaves |
| A digest in each receipt | It is exact, and costs a stored hash for every edit |
| The device says which edits were made with no user | A forger could then touch only those. It needs the wire and both clients, and leaves out released apps |
| Reject the edit whenever another subject's may have taken effect, and the log cannot tell | Built first, in "Never apply twice an inherited edit that has left the log". A forger could then have a running launch's edits rejected, once her own had left the log |
| **That, and keep the time of each edit of a subject that uses a writer after another** | Chosen. It is as exact as a digest, and no ordinary writer pays |

The receipts of an heir and of a forger are alike, but when either is written the server can see that the writer is another subject's. So [only those edits get a row](../../internal/shard/decide/shared_writers.go) with their time, which outlasts the log.
An edit with no such row is from before the subject's first receipt, when a forger could already have it rejected. A forged rejection gives her nothing, since it cannot count twice.

- The test is by writer, and not by the device's users. Otherwise a forger could join those, and then forge under another device's name.
- A seat cannot see who else has used a writer. Its receipts are a row each anyway, so each now has the time, and a move takes that along.
- Release 0.3 keeps no times. So a forgery from before the upgrade has finished can still have edits rejected, and none can make one count twice.
