# The shortest backlog goes first

## The problem

On [the slice](../lab/bench/slice.sh), devices that came back from an outage with 600 edits had a p99 of 7.7 s, against a target of 1 s. At half of the load it was still 1.0 s, with a median of 0.43.
The fleet's timelines showed that all of that tail lay between the last byte of a push and its verdicts. Half of a storm's edits come in backlogs of 2,000, whose target is 5 s, and everybody shared the core with those.

A leader began every push that reached it, and they took turns of half a millisecond. So in a burst of ten, all ten ended together, as late as the last could have. Each held its spaces meanwhile.

## Options

| | |
|---|---|
| Order the gateway's queues alone | Reasoned. A returning device is at any node, so the queue forms at the leader. With 18 nodes, the gateways' limits allow it 36 pushes for each shard |
| Let a short push interrupt a long one | Reasoned. The long one would wait inside its transaction, with its crew's space and its depot held |
| **One push at a time for each core, the shortest backlog first** | [Built](../internal/shard/decide/backlogs.go). A push waits before its transaction, where it holds nothing |

- **The order is by a deadline,** which is the arrival plus 2 ms for each edit of the device's whole backlog, and at most 3 s. So nothing starves, and in a lasting overload it is nearly the order of arrival.
- **The gateway counts the backlog,** from the pushes that have come and the size of the one that is arriving. A device can understate it only by sending one push at a time.
- **A core is held on a lease** of 250 ms of work, so a costly edit delays other backlogs by no more than that. Time in which it stands back for live edits does not count, or every lease would run out in an overload.
- **A push for a space that already has one under way joins no line.** It must wait for that space anyway, and a crew of 200 would otherwise keep every core idle.
- Backlogs of up to 1,024 edits have a lane of their own in the gateway, since long ones now keep their places there for longer.

## Results

These are single runs of the slice on a busy machine, and the first was being profiled.

| | Outage: p50; p99 | Away or empty: p50; p99 | Slow links, of their limit | µs for a storm's edit |
|---|---|---|---|---|
| Before | 858 ms; 7.7 s | 1.75; 13.2 s | 229% | 108 |
| After | 493 ms; 1.26 s | 1.25; 3.4 s | 96% | 96 |

The long backlogs gained too. The run also had [a quicker look for repeats](round-trips.md#what-was-cut), which was not timed by itself.
Two later runs, with other changes of this release, had a p99 of 2.3 s. In one the disk had filled. In the other, writes to sockets took a quarter longer than in the first run, and a node fell seconds behind. **So the order hides bursts, but not a core that is too small for its load, and the target is missed.**
One node alone, at 70% of the slice's rate, had a p99 of 768 ms through a storm of 110 s.

In the second row, what was left of the tail came in bursts of half a second on one node, which is about how long a collection of its heap takes on a busy core.
