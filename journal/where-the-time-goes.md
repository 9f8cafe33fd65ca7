# Where the time goes on real machines

## The questions

[The slice](../lab/bench/slice.sh) has three nodes of one core, each of which holds every shard. It says that a storm's edit costs about 110 µs, and so that 144 cores are too few. It cannot say:

1. What does an edit cost when a node has several cores, a real network, and dozens of peers, each of which gets only thin batches? A sixth of the fleet answers that, and tries the scripts.
2. With all 600,000 devices, do the machines compute, send, wait for disks or wait for each other? How unevenly does the load fall on 48 nodes, and why are the last ones last?
3. How many cores does the full fleet need to meet its targets, with no fault, with a zone killed or silent, and with every node restarted in turn?
4. Is any acknowledged edit lost when machines lose power under load? The small cluster answers that.

A process may open only 20,000 files there, so the full fleet needs 48 nodes of 3 cores in place of 18 of 8.
