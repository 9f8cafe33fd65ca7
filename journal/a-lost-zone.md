# What waits when a zone is lost

## The problem

The target is a p99 of 3 s, and 10 s for the slowest, while a zone is killed or cut off for 20 s. At full size we had 99 s, and a zone that was cut off cost many times what a killed one did.

On one machine, `lab/bench/zones -faults cut` has the kernel drop a zone's packets. A frozen process is no stand-in, since its kernel still answers and it does no work.

## What waited

1. **Each device of the lost zone shook hands up to four times.** After a cut it opened a socket to test its link, closed that, and opened another to the same node. That node seldom had its shard, so its work was forwarded until it was moved to the deputy. Later it was moved back.
   A kill needs no test, which is why it cost less. In the first six seconds of a cut, handshakes and greetings took a third of the survivors' CPU.
2. **One survivor inherited far more than the rest.** Deputies were spread for the loss of one node. With a zone gone, the fullest of 40 survivors led 10 shards, where the mean was 6.4.
3. **Catching up was bound by Raft's rounds.** A shard's lane has 16 places, and each page held one for a whole round. On real machines commits took 50 to 140 ms during a fault, and 3,200 pages stood in one node's lanes.
4. **A hub that had attached to a distant source stayed there,** although its own replica had since become current, or even the leader.
5. **A node that was cut off filled its core** by asking who leads each shard, 50 times a second.
6. **The balancer took a returning zone's shards away again.** It counted a node's catching up and warming as the cost of its work.

Some things did not wait. A silent link between nodes is closed after 1.5 s, with its calls, so TCP's back-off on it does not matter. Every shard was led again within 2 s, and the healing of a cut was milder than its start.

## What we built

| | |
|---|---|
| A device keeps the socket that has tested its link | It does not if its next connection is to be brief: see below |
| A node names a `spare` in Pace | That is the deputy of the device's shard. A device stores it with its node, and dials it second. It only changes the order of the app's own URLs, so it needs no trust |
| An idle device in a crowd does not test its link | It times out after 3 s, and returns within the crowd's spread. It tests at once if it gets work |
| Deputies are spread for each zone, and kept in the map | A leader that hands over to its deputy takes its place, and no other changes |
| A queued page uses any round that began after it was asked for | It must be under the same map, since a split may have given the shard more spaces |
| A hub turns to its own replica once that is current | |
| A node asks who leads five times a second, after the first 3 s | |
| The balancer leaves a node alone for 40 s after it returns | Unless its devices wait |

A returning zone still gets its leaders back as soon as it is warm, since the survivors are the fuller. Its devices follow at the pace of steering.

## Figures

Nine nodes of one core, with TLS, had 14,000 devices and 2.2 times the storm's load for each core, on a quiet machine. A zone was away for 20 s. The runs alternated between "Cut a zone off in the benchmark of zones" and "Record what waits when a zone is lost", and none had a violation.
The first pair had a crowded host, and the old code's run was the more crowded.

    go run ./lab/bench/zones -faults cut -nodes 9 -generator-cores 7 -spaces 1400 -records 600 -down 20s -load 2.2 -image /tmp/zones -- --set warmup=6s

| Three runs of each | Before | After |
|---|---|---|
| Cut off: p99, s | 5.37, 1.78, 1.71 | 1.07, 1.01, 1.07 |
| The slowest | 9.7, 3.1, 2.6 | 2.2, 2.4, 2.7 |
| Connections accepted, of which 2,612 are returns | 14,761, 14,507, 14,496 | 8,063, 8,061, 8,093 |
| The servers' CPU, s | 327, 216, 227 | 240, 203, 206 |
| Killed: p99, s | 3.66, 0.80, 0.94 | 1.05, 0.68, 0.65 |
| The slowest | 5.7, 1.6, 1.6 | 2.3, 1.4, 1.1 |

On 30 real machines, with the other changes of the same hour, the storm's p99 through both faults fell from 17.3 s to 7.2 s. That is one run of each.

Each change by itself has only counts, or single runs on a busy machine, with nine nodes on three cores and 7,500 devices.

| Change | Without it | With it |
|---|---|---|
| The spare: connections in a cut | 6,857 | 5,199 |
| Keeping the socket: the same | 5,706 | 5,199 |
| Idle devices do not test | Not known: other work spoiled the run | |
| Deputies: the most shards that a survivor leads, of 30, 54 and 60 nodes (computed) | 10, 11, 10 | 8, 8, 7 |
| Deputies: p99 and moves in [the balancer's simulation](one-rule-for-leaders.md) of a lost zone | 3.5 s; 172 | 3.3 s; 132 |
| Queued pages: p99 of a kill, with zones 100 ms apart, in three pairs | 2.5, 5.0, 3.5 s | 3.7, 3.1, 3.6 s |
| The balancer: planned moves in a roll and a kill | 17 | 3 |

**Queued pages showed no gain there.** A shard had only about 110 devices, where a real one has 1,400 or more, and the generator was up to 0.7 s late. On the real machines, the slowest 1% of the short backlogs waited 1.6 s for changes before and 1.3 s after, and of the long ones 2.6 s and 0.2 s.
The hub's change and the slower asking were not measured alone. With both, a node that was cut off used 13% of its core late in the cut, where it had used 19 to 24%.

### The default benchmark

These are three runs of `make bench-zones` at "Record what a lost zone costs now, and what is in the way", with four cases side by side. The host was crowded: it kept the 32 cores waiting for 257, 737 and 569 s in runs of under 90 s.
No run that ended had a violation. Three did not end within our limit of 85 s, and so have no figures and were not checked. Each roll restarted only three of the six nodes in its 40 s.

| p99; slowest, in seconds | First | Second | Third | Target |
|---|---|---|---|---|
| A zone frozen | 1.4; 2.9 | 6.4; 8.0 | 2.1; 3.1 | 2; 4 |
| The same, with `-thief 5` | 1.5; 2.4 | 6.1; 7.5 | 1.9; 2.5 | 3; 10 |
| Restarts in turn | 1.0; 1.3 | Stopped | 1.6; 2.7 | 1.5; 3 |
| The same, with `-thief 5` | 1.0; 1.3 | Stopped | Stopped | 3; 10 |

So every target was met only in the calmest run.

## What lost, and what we got wrong

- **Working out a zone's deputies from the leaders,** with nothing stored, spread them as well. But one handover then changed 9 other deputies among 60 nodes, where it had changed 0.07, and each would unpack a whole shard. That is `appoint` on a map with no deputies, so it has no commit of its own.
- **We kept the test socket for brief connections too.** On a link that breaks silently, it had by then used part of its short life, so the token on it was lost and a connection wasted. A test of P13 failed one time in three, which we missed by running it only once.
- We did not make devices with a live edit wait for the spread. It would shorten the tail of returns, but only by delaying people who are at work.

## What it costs

An idle device at a crowded node that falls silent gets its colleagues' changes about 2 s later than before. A steered device gets one more small frame on each connection, and stores its note again when its spare changes.
A lost node's devices now reach their deputies at once, so a survivor needs sockets for all the devices of the shards that it inherits. The SDK's core grew by about 240 bytes.

## In the way

- **The crowd.** On the real machines every survivor was full for about 8 s after a kill, with commits of 65 to 190 ms, and then 40 to 90% busy. In that time each took 3,000 or more handshakes, at about 1.5 ms with the greeting, and read the records of its new shards for the first time.
  Returns in those seconds had a p99 of 17 s. The slowest were pushes that were put off after 10 s, and lost their place. Half of a handshake is its key exchange, which resuming does not save.
- **Deputies are spread by count.** Once the balancer has moved leaders to the quicker machines, a slow one still inherits as many as any other, and must pass them on.
- **A deputy may be cold.** The scratch file of those machines was full, and a deputy stops following while its node's backlogs wait.
- **A device with no remembered node** meets silent nodes by chance, at half a second each. After a long outage it may also wait up to 10 s if the first node refuses it, which the fleet does not show.
