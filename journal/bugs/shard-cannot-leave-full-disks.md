# A shard could not move off nearly full disks

**Found** by an independent test of disks, by a model. Release 0.3 has it too.

**How it showed.** Three nodes had 5% of their disks free. The operator added three empty nodes and removed the old ones. Each shard got one new voter and stopped there, and no edit had a verdict until the old disks were given room.

**Cause.** The first new voter had room, so it led, and took a waiting command into its log. The two full voters refused that command and all behind it, which included the next change of members.

**Fix.** While a change of members is uncommitted, the leader names its index in each append, in a field that Raft does not use and that release 0.4 ignores. A full follower stores the uncommitted commands before that index. It still refuses committed ones, so one that is far behind does not fill its disk by catching up.

Two other ways were rejected. A leader could refuse proposals unless a quorum has room, but it learns of that late, and one command that slips in is enough. A follower could look for a change in the same append, but an append holds only a mebibyte.

**Test.** `TestAShardMovesOffFullDisksWhileWritesWait` in `internal/replication/cluster`.

**Cost.** At each change of members, a full node may store the commands that are in flight.

**Review.** An independent test of this fix, by a model, found no way to lose data by reading it: a full follower only stores more than before, and acknowledges it as any other entry. Two runs of load on four nodes, whose faults were drawn from full and nearly full disks, changes of members, kills and pauses (3,678 edits, 24 faults), broke no promise.
