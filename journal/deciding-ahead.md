# A hot space decides while it commits

All figures are single runs of `lab/bench/storm.sh`, with three nodes and the generator on eight cores of a machine that was busy otherwise, and most without the judge of histories. Equal runs differed by a tenth and more.

## The problem, and where the time went

One goroutine decides a space. [An earlier entry](cost-of-resolving.md) blamed its rests during commits for the crew's 7.5 s, against a target of 3. We timed each of its waits before we built anything.

| Milliseconds in each second of `hot-crew-merging.yaml` | Before | After |
|---|---|---|
| Waiting for a commit | 110 | 0 |
| Yielding to the network | 160 | 100 |
| Waiting for results to be packed, at the end of each run | 110 | 60 |
| Sorting a run's writes for the other goroutines | 100 | 135 |
| Waiting for those goroutines | 230 | 215 |
| Deciding | 250 | 350 |

**So that guess explained only a ninth of the time.** No one row is the cause.

## Deciding ahead

| Option | |
|---|---|
| Propose the next transaction at once too | Reasoned, and wrong as the replicas are. They check only a revision's number, so it could be installed on top of a rival's. That needs a new command, and gains only while a commit is slower than a round |
| Lay the pending transaction over the store's rows | Reasoned. The index of a space's tail is shared with readers, who would then see what is undecided |
| **The next transaction inherits the last one's writes as if they were its own** | Built, in [`space/ahead.go`](../internal/shard/space/ahead.go) and [`lead/flight.go`](../internal/shard/lead/flight.go). Jobs have always shared transactions, so every cache already keeps such writes apart |

The round that works ahead proposes nothing, and answers nobody, until the commit before it has succeeded. If that fails in any way, the round runs again and the marks are dropped, as they always were.
Until then it takes every job that arrives, so live edits share commits as before. A small round keeps its spaces, and so pays nothing. Neither transaction may seal the log, since replicas group loose entries differently.

It is checked by racing large and small jobs on three spaces, with lost answers, lost proposals and a rival leader, and demanding that each log is one chain. `go run ./lab/sim/mutate` plants four bugs that this catches.
The simulator itself cannot: each of its leaders has one job at a time.

## The other changes

- **No yield beside an idle core.** A yield took a quarter of a millisecond, and came every millisecond. Go's scheduler says how many goroutines can run, and an idle core already watches the network.
- **One forecast for a whole push.** It used to end with each run, and an edit to the depot ends a run, so there were three for each push.
- **Results are packed beside the next run.** The transaction waits for them only when it is finished, or when something reads its log.

| p99, with each change added to those above it | `hot-crew-merging` | `hot-crew` |
|---|---|---|
| Before | 6.8 s | 4.05 s |
| Deciding ahead | 7.5 s, which shows only the noise | |
| Fewer yields, and a forecast that goes on through adjacent runs | 6.05 s | 2.65 s |
| A forecast for the whole push, and packing beside it | 5.4 and 5.1 s | |
| With [the cheaper resolver](cost-of-resolving.md) of the same day, and without our timers | 4.7, 4.4 and 4.55 s | |
| Writes resolved in the order of the edits, and not a field at a time | 4.7 s, with the timers | 1.6 s |
| And on half of the cores, so that one is idle and nothing yields | 4.5 and 4.1 s | |

**The merging crew still misses its target.** The servers and the generator use 35 CPU seconds, of which about 5 are later folds. So on eight cores its p99 could at best be about 3 s.
The deciding goroutine itself takes 14 µs an edit, or 3.1 s in all, which is a p99 of 2.1 s if it never waits. A quarter of that sorts writes for the other goroutines.
To split a space by record would need positions, rules and quotas to span the parts, and would save no CPU, so we did not build it. The larger cure is still a result that does not repeat its whole text: each device downloads 15 MB.

## 2,000 followers

The generator had been a minute late. Each of its followers decoded every short change again, under one lock. It now compares a digest of the packed bytes with the one that was checked at that position, with no lock, and checks in full whatever differs.

| `hot-followers.yaml`; only the last run finished its checks | p99 | The generator's CPU | Its lateness at p99 | The servers' CPU |
|---|---|---|---|---|
| With that digest | 14.5 s | 92 s | 0.8 s | 97 s |
| And the three changes below | 5.7 s | 58 s | 0.24 s | 84 s |
| The same, a little later | 3.7 s | 51 s | 0.18 s | 74 s |

- The Go client copied each part of a large frame twice, grew its buffer by steps, and made three allocations for each header. That was an eighth of the generator's time, without the collector's.
- The generator now paces its collector as a node does. That had been a seventh.
- A gateway decoded every change for every follower, to see whether its header could be left out. In a crowd it never can, so after 64 misses the next 960 go unread. That was a tenth of the servers' time.

## A tenth of the edits to a depot

With deciding ahead, `small-storm.yaml` had a p99 of 123 ms with such edits and 74 ms without, which is 1.7 times against a target of 1.5.
The profiles differ by two things: writing to 300 followers, and packing the joined runs, which took about 4 ms of each push before it was decided.
We had an idle core pack them meanwhile, in the commit "Pack a push's joined runs on an idle core, while they are decided". That gave 146 ms against 78, so we removed it. **The target is missed.**
