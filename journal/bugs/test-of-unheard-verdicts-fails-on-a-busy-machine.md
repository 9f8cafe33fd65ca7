# A test of verdicts for a dropped link failed on a busy machine

**Found by** CI.

**How it showed.** `TestVerdictsOnLateEditsWaitForADeviceWhoseLinkHasDropped` got no outcomes. On one core beside ten busy loops it failed in both of two runs, each after 11 s.

**Cause.** The test sent 300 edits to a moved record, so that the link would drop before the last was decided. That takes 5 s without load, and a push gets 10 s. A push that is cut short has no outcome to keep. The device sends it again and the node goes on from where it stopped, but the test had quarantined the space by then.

**Fix.** The test holds the new space with a transaction until the node has seen the link drop, and so needs only three edits. It tries a live push and a backlog, and checks the verdict of every edit. We did not extend a push's time while it makes progress, since by the code it would keep its place in the lane for minutes.

**Test.** That one, in `internal/edge/gateway/move_test.go`. The 300 edits are now in `TestALongRunOfLateEditsGetsItsVerdicts`, which sends them again as a device does.

**Cost.** None.
