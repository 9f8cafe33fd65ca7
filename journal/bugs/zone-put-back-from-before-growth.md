# A zone that was put back to copies from before the cluster grew served old data

**How it showed.** The three founders, now one zone of three, were put back to copies from when they were the whole cluster. They answered stale reads, and 435 edits that they acknowledged were lost.

**Cause.** On those disks the three were each other's only voters, so they passed the fence among themselves before the other zones had called.

**Fix.** Rule 7 of the fence: replicas that all start together first listen for two seconds, take any newer map, and must hear from the voters in it that their logs do not know. They also leap to a random term, so that two histories cannot pass for one. A replica that lacks what its leader counts on goes through the fence again.

One case is left, and no fix for it is possible. Take two runs. In the first, three nodes lose power and start again. In the second, they grow, and are put back to copies from that same moment while every newer node is cut off. The three disks, and every message that the three nodes get, are the same in both. They must serve in the first, so they serve in the second. Only a record outside the cluster, or an operator's word at every restart, could tell them apart.

**Test.** The story `lab/sim/testdata/older_than_members.txt`.

**Cost.** A shard whose voters all restart together is down for two seconds longer. A report has two more fields.

**Review.** The story fails when replicas do not listen at a cold start. The case that is left was reproduced in the simulator, and has since been [narrowed](cut-off-founders-begin-a-second-history.md).
