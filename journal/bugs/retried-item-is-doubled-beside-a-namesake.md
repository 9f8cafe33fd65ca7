# A retry doubles its item if another record has had its record's id

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the review of [another fix](alias-loses-the-proof-of-a-brought-item.md), with a real node. Ana's addition of a saw is rejected, the job moves south, and her change brings the saw along. The office gives the job's id to a new one in the north. Her retry adds a second saw, which is a conflict. It did so before that fix too.

**Cause.** The SDK looks for the item in another space only if the edit's own space has no record with the id. If the other record has been in the south instead, [the conflict there is no proof](namesakes-conflict-drops-an-addition.md).

**Fix.** None yet, and none has been built. For the first case, the SDK could compare identities before it takes the record in the edit's own space.

**Test.** "a retry adds no item twice if another job has taken the id in the space that its job has left" in `js/client/test/moves.test.ts` is expected to fail.

**Cost.** None.
