# Reads stop after an election, if two disks of three are nearly full

**Found by** an independent test of replication.

**How it showed.** Two nodes had 8% of their disks free, and an edit was waiting for room. The third node was restarted. No read of any shard was answered until space was freed.

**Cause.** The leader had stored the waiting edit, and its followers refused every command. A new leader confirms no read until it has committed an entry of its own term, and that entry came after the edit.

**Fix.** A follower that is short of space stores the commands that an earlier leader has left uncommitted. It still refuses those of the present term, and those that others have committed without it, which may be a whole log. It also takes the part of a message that comes before the first such command.

**Test.** `TestReadsGoOnAfterAnElectionWhileAWriteWaitsForRoom` in `internal/replication/cluster`.

**Cost.** Each election can use some of the reserve, for the proposals that were in flight. By reasoning, that is one transaction for each space.
