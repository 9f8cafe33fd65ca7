# A member that returned did not get its vote back until it had applied everything

**How it showed.** Its role changed 250 times in 5 s. When another node died meanwhile, the shard stopped.

**Cause.** The leader took an interim member back to learner unless it had acknowledged all that was committed at that very instant, which a follower slower than the quorum never has.

**Fix.** An interim member stays one while its acknowledgements come. It is promoted once it has the latest members, and all that was committed a moment ago.

**Test.** The story `lab/sim/testdata/slow_return.txt`.

**Cost.** None.

**Review.** The story fails if an interim member is not waited for.
