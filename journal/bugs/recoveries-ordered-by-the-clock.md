# A disk from between two unsafe recoveries overruled the later one

**How it showed.** An operator ran `cluster abandon`, later put every disk back to before that, and ran it again on a node whose clock was behind. A disk from between the two then turned up, and edits that had been acknowledged since were lost.

**Cause.** Nodes merged any two sets of recoveries, and the history with the highest id won. Only the clock made the later id the higher.

**Fix.** A node takes another's recoveries only if they include its own. Otherwise the two stay apart, take neither maps nor entries from each other, and say why. The odd disk then counts as a node that is down, whatever the clocks said. A new node waits while its seeds disagree in that way. Only a further `cluster abandon`, which first gathers the recoveries of every node that it does not name, joins the two sides.

**Test.** `TestADiskFromARecoveryThatTheOthersKnowNothingOfIsKeptApart` and `TestAFurtherRecoveryJoinsNodesThatAreEstranged` in `internal/replication/cluster/history_test.go`. They replace a test in the simulator, which played the merging of the sets by hand.

**Cost.** The operator must empty such a disk, where with right clocks it used to be refilled by itself. A directive lists the earlier recoveries.

**Review.** The first test fails if nodes merge any two sets, and the second if `cluster abandon` does not gather the others' recoveries.
