# A node with a nearly full disk keeps erased values

**This is still open.** A fix was made and undone.

**Found** by an independent test of the core under faults, by a model. Release 0.4 has it too.

**How it shows.** One node of three had 5% of its disk free, and was ready and in touch. After three times `--erase-within`, an erased value was still in its tables, although the erasure had succeeded. It goes once the node has room and has caught up.

**Cause.** A full node stores no commands, so it never hears of the erasure, and nothing drops its old state.

**What was tried.** An erasure has the other replicas trim their logs, after which that state can only be replaced by a copy. Commit f804a2ab had a full replica in that position delete its state, once its own log had aged out, and keep its vote. The replica cannot know whether it has missed an erasure, so it did that whenever it was full and behind the leader's log. To let only erasures through was rejected, since an entry can be applied only after all before it.

**Review.** An independent test of that fix, by a model, found that it [could delete the last copy of a shard](full-node-deletes-the-last-copy.md), so it was undone. That page has the designs that are left.

**Why it is still open.** Another model read the path of a refill, and tried no code. [The script](../../lab/open/core/nearly-full-node-keeps-erased-values.mjs) would pass if a full node could replace a stale state while some room is left. But a full disk has at most 512 MiB free, so that would mend it only for small shards, and would spend the room that keeps the node voting.
A failed copy also condemns the old state today, which is the loss that had the first fix undone. The design that mends it for every size is still to delete only the spaces that have had an erasure, under a stored mark.
