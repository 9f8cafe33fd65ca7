# Zones in different regions, and clusters of 100 nodes

## Regions

A continuous backup loses up to a minute with a region, and the restore takes hours. Three zones in three regions lose nothing. The question was whether anything in the cluster assumes that they are near.

Nothing needed a change. Every timeout is a second or more, a leader sends 16 MB to a follower before it hears back, and slow nodes are found by their own disks and cores.
A test on a simulated clock shows that a commit takes one round trip, at 20 and at 60 ms. The fault suite passed 27 faults with six nodes 60 ms apart, and 62,000 edits. A lost zone stalled a shard for 0.7 s there.

These are p99 and slowest times to synced in seconds, from single runs of `make bench-zones` with 2,000 records a space, on a busy machine. No run had a violation.

| Round trip between zones | Median live ack | No fault | Zone killed | Zone frozen |
|---|---|---|---|---|
| None | 15 ms | 0.6; 0.7 | 0.9; 1.0 | 1.7; 2.5 |
| 20 ms | 47 ms | 0.9; 0.9 | 1.4; 2.1 | 5.9; 8.8 |
| 60 ms | 80 ms | 1.9; 1.9 | 2.7; 4.3 | 3.3; 5.2 |

The freeze at 20 ms measured the generator, which ran out of its two cores and was a second late. At 60 ms the slowest backlogs went to and fro between two spaces 20 to 40 times, and in these runs each turn took a commit of its own.

A standby cluster that takes in each restore point would suit regions that are further apart. It would lose the last minute, and was not built.

## 100 nodes against 12

A node of a large cluster has more peers, so fewer messages share each write. One machine cannot keep 100 nodes busy, so `go run ./lab/bench/node -cores 1 scale` measures that twice. This is one run, with all nodes on 8 cores of a busy machine.

| | 12 nodes | 100 nodes | Ratio |
|---|---|---|---|
| An idle node | 3.4% of a core | 4.9% | 1.4 |
| An edit, with 15 a second on each node, and the idle cost | 5,108 µs | 4,242 µs | 0.83 |
| One node's part of an edit, with 1,500 a second on its own shards | 198 µs | 187 µs | 0.94 |

A later run, with two cores for each node, gave 151 µs in the last row on 100 nodes. On 12 it gave 394 µs, and 119 an earlier time, so the machine's noise was larger than any difference.

The target was 1.3 times. The second row is mostly the idle cost and noise: another run on 12 nodes gave 3,549 µs. The last row is the one to trust, and that run gave 181 µs for it. In it, the busy node's peers are far less busy in the large cluster, which real machines would not be.
