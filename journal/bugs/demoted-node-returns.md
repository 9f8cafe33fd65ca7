# With one node of three dead, the two others were down for good

**How it showed.** A was away for five seconds, B died, and A returned. No shard answered. `cluster destroyed` and `cluster abandon` both said "Accepted", and started nothing.

**Cause.** A had been demoted, and only both of the two voters could promote it again.

**Fix.** On either command, the surviving voter with the best log gives the lost node's vote to the learner. `fence.go` has the argument. Both commands now wait for every shard to have a leader, and fail with a list of those that have none.

The shard still waits for that word. A silent B may be running and doing the same with A on the other side of a broken link, and only an operator can rule that out.

**Test.** The story `lab/sim/testdata/destroyed_disk.txt`, and `loseAVoterWhileAnotherIsAway` in `lab/sim/ordeals.go`.

**Cost.** The two commands take up to ten seconds.

**Review.** The simulator destroyed two or three disks of five to seven replicas at once, in the middle of changes of members, while the survivors restarted, lost touch and got the operator's word at different moments (`loseVotersWhileOthersAreAway`). In 500 seeds no write was lost and no shard stalled. Without that word the shard still waits, so [P14 is not kept there](demoted-node-needs-an-operator.md).
