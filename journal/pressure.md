# When a node is short of CPU

**Decision.** Each node measures how late its timers fire, and calls that *pressure*. Folds, compactions, repairs, deliveries and backlogs all give way to
that one signal. When a node fails, each of its shards goes to a different node.

## The problem

On [twelve nodes](twelve-nodes.md), killing one during the storm took the p99 time to synced to 52 s, and left one group without a verdict for 55 s.
We suspected the repair that began 30 s later. And with no failure at all, the slowest device took 32 s where the median took 0.2.

We ran the full fleet again at `4dc4246`, with a line of counters from every node each second. These are means over 15 to 20 s, from single runs.
"Late" is how many milliseconds in each second a 10 ms timer overslept, beyond 2 ms each time.

| The node | Late | Cores idle | Mean ack | Acks over 250 ms |
|---|---|---|---|---|
| Live edits only, with folds stopped | 4 to 23 | 1.0 to 1.5 | 18 to 25 ms | Up to 0.4% |
| In the storm, on a quick host | 10 to 50 | 1.1 to 1.5 | 20 to 30 ms | Up to 0.2% |
| In the storm, on a slower one | 70 to 120 | 0.5 to 0.9 | 30 to 65 ms | 0.2 to 3% |
| In the storm, while its host took a third of its CPU | 250 to 340 | 0.3 | 220 to 720 ms | 15 to 44% |

- Lateness told the sick nodes from the well ones sooner and more widely than idle time did.
- Folds and compactions took about 0.35 cores of each node during the storm, whether or not it had them to spare.
- The window that admits backlogs had a floor of 41,000 edits a second when commits were slow. The storm brings each node 40,000, so any slow spell left a queue that hardly drained.
- A garbage collection took 380 to 550 ms, and left goroutines waiting for up to 340 ms.

## The signal (reasoned, from those figures)

| Option | Why not |
|---|---|
| The rate of edits, as before | It knows nothing of the machine. A steady load on a slow host never counts as a storm |
| Idle time, from `/proc/stat` | In a container it is the host's, and it does not show a quota. macOS has no such file |
| Lower thread priority for background work | The host counts all of a machine's CPU against it, whatever the priority. And Go would wait for those threads at each collection |
| **The lateness of a timer** | Chosen. It is the same wait that a live edit meets at each step, whatever causes it |

Pressure runs from 0 to 1, and is 0 unless people are at work on the node, so that a busy neighbour does not slow a quiet one. It is the median of three seconds, so one collection does not move it.

| At full pressure | |
|---|---|
| Folds and compactions | Go at a quarter of their pace. Both still speed up as their debt grows, so the debt stays bounded |
| Changes for other devices | Wait 350 ms, so that several share a packet. At first it was 700, and that took the storm's delivery p99 to 709 ms. The wait grows with the square of the pressure, since a little is usual |
| Backlogs | Have a window of half its size, which is still one and a half times the storm's rate |
| A lost node's replicas | Are rebuilt after 5 minutes and not 30 s, and at a quarter of the speed. A storm counts as full pressure for this |

The rate of edits still decides two things, because they save work on any machine: in a storm, folds wait for a longer tail, and changes wait 250 ms.

## Deputies

Our guess about the repair was at best half of it. The followers of a lost leader simply held elections, so one node could win two or three of its five or six shards. That is half as much
work again, and the map did not move them on until the repair was done.

| Option | Why not |
|---|---|
| Plan the leaders again when a node falls silent | It waits 3 s for the directory, and every restart would move leaders in chains, twice |
| More, smaller shards | Reasoned: each pass of the loop would send and apply more, smaller batches |
| **Each shard has a deputy, worked out from the map** | Chosen. The deputy stands first, and is handed the shard if another wins. A node's shards have different deputies, and nothing is stored |

## What the runs showed

Each is one run of the whole storm, with no violation. The first is from [before](twelve-nodes.md#every-run).

| | Synced p99; slowest | Longest that a group had no verdict |
|---|---|---|
| One node killed, before | 52 s; 132 s | 55 s |
| One node killed, with pressure and deputies | 6.1 s; 27 s | 4.3 s |
| One node frozen for 30 s, and later another cut off for 30 s, with the two changes below as well | 2.0 s; 36 s | 4.1 s |

[Later runs](twelve-nodes.md#every-run-of-the-second-pass) did better. The second of these found two more faults.

- **Two nodes were marked slow, and gave away every shard, though they had more idle time than the nodes that took them.** Their hosts stole a third of the little that they asked for. Now a shard moves only to a node with more time to spare.
- **The other nodes then ran out of file descriptors, and told each device that came to wait 2 s** before it tried the next. Devices reconnected 1.3 million times. Now a full node sends them on at once.

Later runs found four more.

- **About 70 devices waited for up to 36 s** while a node was cut off, all in three shards. We believe that they read through a replica that was just under 2 s behind, and so still counted as current. Each read waited 1 s for it, and a gateway
  has only 16 reads of a shard in flight. We did not catch it in the act. Now a read waits 250 ms for the local replica, and then that node asks the leader for the next 5 s. A few devices still take 4 to 13 s in some runs, and we do not know why.
- **Nodes that had been slow for half a minute never got their shards back** in an overload, because the planner measures no traffic then. Two of twelve led one or two shards while the rest were saturated. They now get their share at once.
- **A node took 3 to 15 s to stop,** because the store waited for a compaction that was still being slowed down. With another node dead, some shards wait for all of that time. The limit is now lifted on closing.
- **Three shards gave no verdict for 116 s** when 45,000 devices downloaded their spaces at once. Between two nodes, Raft's larger messages shared one queue with the pages of those downloads. Now large answers join that queue one
  at a time, and one whose caller has given up is dropped. The cause is reasoned. The next run had a longest stall of 1.8 s, but its devices had missed an hour and not two weeks, so it does not prove the fix. We have since [shown that cause, and the fix, on three nodes](bugs/entries-wait-behind-downloads.md).
