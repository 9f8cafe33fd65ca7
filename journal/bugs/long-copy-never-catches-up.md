# After one copy that took over five minutes, a follower copied for as long as edits went on

**How it showed.** After 40 minutes and 18 copies it had not caught up.

**Cause.** The leader kept the entries that the follower would need for five minutes from when it fell behind, and never again.

**Fix.** The follower says which copy it is receiving, and the leader keeps the entries until five minutes after that has ended. If copies keep failing, a new one lets the older entries go.

**Test.** `TestAFollowerCatchesUpWithOneCopyHoweverLongThatTakes` in `internal/replication/cluster/stalls_test.go`.

**Cost.** The leader's log grows for as long as a copy runs, unless its disk is short. An erased value stays there as long as it stays in that copy. A heartbeat has one more field.

**Review.** The test fails if the leader takes no note of a copy.
