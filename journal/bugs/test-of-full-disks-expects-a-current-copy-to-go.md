# The test of full disks expected a current copy to go while another was behind

**Who found it.** A full run of CI on a crowded machine. 72 more runs on two cores did not repeat it.

**How it showed.** `TestAShardMovesOffFullDisksWhileWritesWait` fills all three disks, and replaces two of the nodes. It waited 90 s for the second to leave. The cluster's status had four voters: the two new ones and the leaving one at index 17, and the third full node at 11.

**The cause.** A full follower stores waiting writes only while they are uncommitted. Here a quorum without the third node had committed them first, so it refused them, and stayed behind. A voter that works is let go only once three others do, which keeps the shard's third copy. That is the design, and it never delays a write: at the next one the leaving node falls behind too, and goes.
We read this from the status and the rule. One directed story with small writes did not leave the third node behind, so it showed nothing.

**The fix.** The test was wrong to expect that departure. It now replaces all three nodes, as the operator in [the bug that it guards](shard-cannot-leave-full-disks.md) did, and waits for both later ones to go. Its limits are the same. It passed 72 runs, and still fails with that bug put back.

**Review.** A second model read the change. The test is looser in one way: it would now pass if the waiting writes, or the second node's departure, needed all three nodes to be replaced. A copy that waits for those writes before the third replacement passed 12 runs, and the test now has that line. No test shows that the second node goes at the next write.
