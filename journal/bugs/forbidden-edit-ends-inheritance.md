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
| **Reject the edit whenever another subject's may have taken effect, and the log cannot tell** | Chosen, since the server cannot know. It is the rule that already held before a subject's first receipt |

Only the last was built. Its cost is that a forger who may write to the space can have a running launch's edits rejected, once her own have been applied and have left the log. The device keeps them and is told.
A forged rejection gives her nothing, since it cannot count twice.
