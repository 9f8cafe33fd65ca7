# Where the time goes on real machines

## The questions

[The slice](../lab/bench/slice.sh) has three nodes of one core, each of which holds every shard. It says that a storm's edit costs about 110 µs, and so that 144 cores are too few. It cannot say:

1. What does an edit cost when a node has several cores, a real network, and dozens of peers, each of which gets only thin batches? A sixth of the fleet answers that, and tries the scripts.
2. With all 600,000 devices, do the machines compute, send, wait for disks or wait for each other? How unevenly does the load fall on 48 nodes, and why are the last ones last?
3. How many cores does the full fleet need to meet its targets, with no fault, with a zone killed or silent, and with every node restarted in turn?
4. Is any acknowledged edit lost when machines lose power under load? The small cluster answers that.

A process may open only 20,000 files there, so the full fleet needs 48 nodes of 3 cores in place of 18 of 8.

## A sixth of the fleet

Nine nodes of 3 cores had 112,500 devices and 57 million records, and were offered 305,000 edits a second. Each had a virtual machine of 5 cores, since the network's tunnels take about one. Six generators had 4 cores each.
The code was that of "Add a script and a recorder for the national fleet on many machines", before this release's second round of speed work. Both runs were stopped, so their edits were not checked.

| | On 3 cores a node | On all 5 |
|---|---|---|
| Edits decided a second, of 305,000 | About 80,000 to 100,000 | About 130,000 |
| Cores that a node used in the storm | 2.3 | 2.6 |
| CPU for an edit | About 200 µs | About 180 µs |
| Cores that the host took from a node: usual; worst | 0.1 to 0.6; 2.6 | 0.1; 2.5 |

**The slice had predicted 110 µs and a late but steady drain. The real nodes did a third of the work, and one of them then slowed to a fifth of that.** We found five causes that the slice hides.

1. **Leaders never stopped moving.** Each node saw over 110 changes of leader in 13 minutes, with no fault, and sent 30,000 to 64,000 devices elsewhere. Hosts stole time from several nodes in turn, and each then gave away *all* its shards.
   One node ended with 17 of the 64 and another with none. Every move made some 1,700 devices shake hands again, and a new deputy unpack the shard.
2. **A node took its machine's idle cores for its own.** One that filled the three that it was allowed looked 30% idle, and so was given more. A container has the same effect.
3. **A slow node sent away devices whose shard it still led,** so that they shook hands with another node, which forwarded their edits back.
4. **The scratch file was too small.** It may take a third of the free disk, which was 6 GB of the 8 that it needed. So reading records was the largest stage, at 35% of a core with live edits alone.
5. **Overload wasted work.** On the worst node 1,843 transactions were under way at once, and 9,400 live pushes waited until they timed out and were sent again. Handshakes and the collector rose to half a core.

The generators were at their limit too, and dialled 300 ms late. They need 8 cores for 18,000 devices.

The first three are mended in placement and the gateway. A node with steal now gives up a shard only if the taker would then be less burdened than it is, where a burden is a load divided by the share of time that the host leaves.
That reverses [an earlier choice](slow-nodes.md#ask-the-kernel), which cut a quiet cluster's slowest acks from 54 ms to 20. A storm needs every core, and matters more.

## Power cuts under load

The same nine nodes had 12,600 devices, of which a third returned with their backlogs. One node lost power, then two in different zones together, and then all nine, twice. Writes that had not been synced were dropped each time.
Every acknowledged edit was in the log once, and no check found a violation. The longest stall that one generator saw was 12 s, of which the machines were off for 5 to 8.
