# A node with a nearly full disk kept erased values

**Found** by an independent test of the core under faults, by a model. Release 0.4 has it too.

**How it showed.** One node of three had 5% of its disk free, and was ready and in touch. After three times `--erase-within`, an erased value was still in its tables, although the erasure had succeeded.

**Cause.** A full node stores no commands, so it never heard of the erasure, and nothing dropped its old state.

**Fix.** An erasure has the other replicas trim their logs, after which that state can only be replaced by a copy. A full replica in that position now deletes it, once its own log has aged out, and is refilled when it has room. It keeps its vote, as any replica with a damaged state does. A refill that lacked room already deleted such a state in the same way.

To let only erasures through was rejected, since an entry can be applied only after all before it. To delete the state at once was rejected too: a replica with no state does not trim its log, which has the values as well.

**Test.** `TestAFullNodeThatCanNoLongerFollowKeepsNoOldValues` in `internal/replication/cluster`.

**Cost.** The replica cannot know whether it has missed an erasure, so it does this whenever it is full and behind the leader's log. The node then fails `/readyz` until it has been refilled, and an unsafe recovery could no longer use its stale copy.
