# A verdict with thousands of taken ids stalls a device

**How it showed.** In the review of [another fix](many-taken-ids-are-forgotten.md). The SDK took 25 s of processor time to store a verdict that named 4,096 taken ids. We measured 38 s on a busy machine.

**Cause.** For each taken id, and again for each rejected create, it searched the queue. Each search read all the ops of the rejected edit, and each find rewrote a later edit. The Go client also rewrote a later edit once for each id.

**Fix.** Both clients go through the queue once for all the ids, and once for all the creates. That verdict now takes the SDK 0.15 s.

**Test.** "a verdict with many taken ids rewrites an edit on top of them twice, and not for each id" in `js/client/test/restores.test.ts` counts the writes.

**Cost.** None.

**Review.** Its test fails if the ids are noted one by one. With 2,000 edits on top of 4,096 rejected creates, and one more that gave each a child, the verdict took the SDK 0.6 s. The Go client was only read.
