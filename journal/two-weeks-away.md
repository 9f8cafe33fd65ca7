# Two weeks away

**Decision.** A node lets in three long backlogs for each core, and those yield to all other work. A backlog queues once. A busy node holds changes for up to 100 ms, so that they share writes.

## The problem

Four nodes of 2 cores took 938 returning devices in 15 s, each with 2,000 edits and nothing stored. On a quiet machine the synced p99 was 6.6 to 11.2 s, against a target of 1 s.
A device costs about 60 ms of CPU, and waits for five commits, or for about 25 if it roams. So the floor is about 0.1 s, and 0.3 s for the roamers, who set the p99.

**Most of the time should be a queue at the gateway's [window](overload.md).** Under pressure such a push weighed 4,000 of the window's 6,144, so a node had one in flight. That push spent most of its turn
waiting for commits, or for another node. With a lease of 100 ms, a node took in 10 pushes a second while 15.6 arrived, which leaves a queue of 8.4 s after 15 s. This is arithmetic that fits the figures. We had no room to run the whole cluster.

Commits were slow because deciding a push held a core for 35 ms. While its cores are busy, Go looks at the network only every 10 ms.

| Share of the servers' CPU in the timed phase, at `f52e3f7c` | |
|---|---|
| Deciding | 46% |
| Raft, its log, peers and applying | 16% |
| Devices' sockets and the gateway | 14% |
| The collector's own goroutines | 5% |
| Reading downloads; folds | 3% each |

## The changes

All figures are single runs on a shared machine, with the data in memory, at a quarter of that load on 2 cores. CPU time moved by a fifth or more with the neighbours' work.

| Commit | Change | By itself |
|---|---|---|
| `b7e34388` | The window is twice as large, and pressure no longer halves it | Not timed |
| `69c2d18f` | Deciding yields every 0.5 ms | Not timed. It costs up to 0.5% of the CPU |
| `720d308f` | A backlog enters the window once, and its later parts have a lane of their own | Not timed. A test shows that 20 parts wait for no later backlog |
| `3d751a97` | The read of receipts before a first push looks at one space, so the shard keeps its buffer | Reads other than pulls fell from 2% of the profile to 1% |
| `9a428e08` | New goroutines grow their stacks in one step | Not timed. Growing them was 3% of a live edit, and 9% of a first connection |
| `1e451254` | Changes wait up to 100 ms on a busy node | 460 to 396 µs for a live edit, on three nodes of one core. Delivery's median rose from 14 to 91 ms |

| Synced p99; ack p99 | `5388c17e` | After, with others' work on deciding |
|---|---|---|
| Three nodes, with every device arriving at one. It has the real arrivals for each window | 3.0; 1.0 s, with the generator 0.9 s late | 0.82; 0.15 s |
| Three nodes, with a third of the arrivals at each | 0.70; 0.20 s | 0.73; 0.23 s. An earlier run, at `f52e3f7c` and with the cores 90% busy, gave 2.4; 0.83 s |
| One node | 0.93; 0.19 s | 0.50; 0.09 s |
| One node, with the devices returning in 4 s | 8.5; 6.2 s, at 47,000 edits a second | 5.3; 3.1 s, at 71,000 |

The acks include those of returning devices, which wait behind their own backlogs.

## How to yield

| Option | |
|---|---|
| `runtime.Gosched` | The scheduler looks at the network only when no goroutine can run, so it does not help |
| A short sleep, as folds had | Reasoned: an idle core sleeps for up to 1 ms, and several computations still keep the scheduler from the network |
| A semaphore for computations, with that sleep | Reasoned: it needs a lease, and still leaves cores idle |
| **Write to a pipe, and wait for the poller to notice** | Chosen. The goroutine goes on once all others have run and the network has been polled. It takes three system calls |

## Downloads

A new device is sent 1.31 MB for 5,000 records that have no tail. Reading them takes 1.1 ms, and writing them 0.8. The whole first connection takes 6 to 8 ms, with its handshake, its token, its first commits and the idle nodes' own work.
After two weeks a device is sent 1.93 MB for 5,500 records and their tails, in about 4 ms. That misses both targets, and nothing here changes it.

## Wrong guesses, and what is left

- We expected folds to matter. They were already put off, and take 1 to 6% of the timed phase.
- We expected the commit at each change of space to matter most. For most devices it is five commits. One command for several spaces would save four, and little for a roamer, whose order across shards needs each commit. It was not built, and a push is still answered as a whole.
- Our first small cluster had too few cores for its generator, and the second had too few arrivals at each node to fill a window. The same load for each core does not keep a limit that is by node.
- Raft's loop, log and links are a fifth of a live edit on a node of one core. Their rounds are paced for each node, so that share should fall with more cores, and we left them alone.

The servers are still 65 to 90% busy in this scenario, so the next gain must come from deciding.
