# A zone that lost its disks during a move needed an unsafe recovery

**How it showed.** A replica was moving between two nodes of one zone, and both were emptied. The shard waited for an operator, although the other zones had everything.

**Cause.** The fence compared the empty members with half of the replicas, when the move had made four voters.

**Fix.** It also asks whether the empty members are a quorum of the committed voters, or of a change that follows them.

**Test.** The story `lab/sim/testdata/zone_during_a_move.txt`, and `loseAZone` in `lab/sim/ordeals.go`.

**Cost.** None.

**Review.** The story fails without the fix. The fault suite now kills, cuts off, empties and puts back whole zones of real processes, and nothing was lost. It does not aim those at a move.
