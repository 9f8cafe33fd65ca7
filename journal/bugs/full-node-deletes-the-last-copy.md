# A node with a nearly full disk deleted the last copy of a shard

**Found** by an independent test of the fix to [a full node's erased values](full-node-keeps-erased-values.md), by a model. No release has it.

**How it showed.** Three nodes had stored 200 jobs. One then had 5% of its disk free for 30 s, with `--erase-within 10s`, and nothing was erased. The other two disks were lost, and the operator ran `cluster abandon`. The shard began again empty. Release 0.4 went on with all 200 jobs, and so did the new code if the disk had kept its room.

**Cause.** `Replica.giveUpStaleState` deleted each state that no log followed on from, if the disk was full. With the default settings that takes about half an hour. Such a state is of no use to Raft, but it is the best copy that an unsafe recovery has if the others are lost. So a full disk counted as a destroyed one.

**Fix.** That change is undone. Two lost disks are beyond the fault model, while an erased value that stays on a full node breaks P18, so the choice was not plain. But the value goes once somebody frees space, which `cluster status` already asks for, and a deleted shard never comes back.

Three other designs were considered, and not built:

- The node could ask the shard whether it has missed an erasure, and delete its state only then. It would also have to ask the shards that have been split off since. Where something is erased every day, that deletes as much as before.
- The node could delete only the spaces that have had an erasure. Its state would then no longer be the result of its log, so it would need a stored mark that keeps it from serving, applying or being copied, except in an unsafe recovery. This is the design to try next, since such a recovery repeats the erasures anyway.
- A full disk still has up to 512 MiB free, so the node could replace such a state with a fresh copy whenever that fits. It would never be without a copy. But it would spend the room that its votes and its directory need, would copy every shard again after each erasure, and does not know a copy's size in advance. A large shard would not fit in any case.

**Test.** `TestAFullNodeThatCanNoLongerFollowKeepsItsCopy` in `internal/replication/cluster`. It replaces the test of the fix that is undone.

**Cost.** A node with a nearly full disk keeps erased values until it has room, as in release 0.4.
