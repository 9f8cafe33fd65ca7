# A replica whose state was far behind won the election and kept the lead

**How it showed.** The leader died while one follower had the whole log but had not applied it. That one took over, and the shard gave no verdict until it had caught up, although the other follower was current.

**Cause.** Neither elections nor transfers looked at how far the state was behind the log.

**Fix.** A replica that has left a committed entry unapplied for 3 s stands last, and passes leadership to any that keeps up.

**Test.** The story `lab/sim/testdata/stuck_state.txt`.

**Cost.** If every follower lags, an election begins a second later.

**Review.** The story fails if a replica that lags is not held back. With real processes, a leader's store was stuck for six minutes, and no shard stalled.
