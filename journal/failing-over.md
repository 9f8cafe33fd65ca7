# Losing and restarting nodes in a storm

## The problem

On five nodes of two cores at the fleet's load, the storm's synced p99 was 0.7 s. With a node killed it was 2.4 s, with one frozen 4.2 s, and with all restarted in turn 25 s. The targets are 1, 2 and 2 s.
The floor is a plain sync, plus an election: almost nothing after a kill or a stop, and about 1.1 s after a freeze.

The slowest devices' timelines showed two kinds of delay. Some were fixed waits, and the rest were queues at nodes that had run out of CPU.

## The fixed waits

Each time here is read from single devices' timelines, or from the constants. The p99 was not measured for each change by itself.

| What a device met | Before | Now |
|---|---|---|
| A node that is starting or stopping | Told to wait 1 to 3 s | Dials the next within 0.2 s |
| A frozen node, as it dials | Tries the next after 1.5 s | 0.5 s |
| Its node freezes | Hangs up after 4 s | 1.3 s, once a socket to another node has opened |
| The next node asks the frozen one for its parts | Up to 1 s | Nothing, once their link is down |
| Its push had been decided in part | Told to wait about 0.5 s | Goes on at once |
| Its push is lost with its node | Later pushes are a third of the size | Only a second loss in a row shrinks them |
| Its node stops | Closed in mid-push, and later moved again | Answered first, for up to 2 s, and sent to the new leader |

**Dialling a second node after 500 ms on every link lost** (`98e44e76`, corrected in `bb469638`). It cost a slow link a second handshake, which a test of the tunnel caught. So a device hurries only once it knows that its link is quick.
The Go client learns that from TCP's handshake. A browser does not show that, so the SDK's first connection after a launch still gives a frozen node 1.5 s.

## The queues

A new leader rebuilds the marks of every busy space, since each soon gets a live edit. In three profiles taken during restarts, `marks.Of` took 13%, 19% and 22% of a node's CPU, and in two others 5% and 8%. With no fault it does not show.
About two fifths of it is reading pages, a fifth inflating the tail, and the rest is spread thin. Restarting every node moves each shard at least twice.
A node that returned took all its shards at once, and then ran at 100% for four seconds while others were half idle.

These are single runs on a shared machine, with **four nodes of one core at three quarters of the fleet's load for each core**. Other work at times used the same cores, so they show only large effects. Each is the p99 of all who returned in a phase, in seconds, with the fixed waits gone.

| A returning node takes its busy shards | No fault | Kill | Freeze | In turn |
|---|---|---|---|---|
| At once, in two runs | 0.35, 0.27 | 0.96, 1.06 | | 4.4, 2.8 |
| At once, and reads only three spaces at a time (`6198d0f7`) | 0.26 | 0.85 | | 3.2 |
| Over 5 s, on a busier machine | 0.54 | 0.93 | | 5.2 |
| Over 12 s | 0.39 | 0.51 | | 1.8 |
| Over 15 s | 0.26 | 0.50 | 1.4 | 3.8 |
| **Over 15 s, but at once from a node that leads too many.** The cores were shared during the restarts | 0.23 | 0.39 | 1.0 | 4.8 |

Before any of this, `5388c17e` gave 0.43, 2.3, 2.6 and 6.5 s. Its cores were shared, and it also lacks other gains in deciding and queueing, so the difference is not all from these changes.

Taking shards back over 12 s or more about halves the tail after a kill. **For restarts in turn the runs show no clear gain, and the target is missed.** Over 15 s, leadership piled up on two nodes, which is why one that leads a third more than its share no longer waits. That rule has not been measured in quiet.
At the full load for each core, three nodes of these four could not carry the storm during restarts, and the p99 was over 20 s with slow returns or without.
All the rows also let other goroutines pass while a tail is read, which was not measured by itself.

The wait only puts off a transfer that a leader was always free not to make, and a leader that must step down ignores it. The fence, the votes and the membership are unchanged.

## Wrong guesses, and what is left

- We expected the fixed waits to explain much of the 25 s, as they had in release 0.1. They explain the kill and the freeze. The restarts are bound by CPU.
- The next step is for a follower to build a space's marks before it is made leader, while its cores are idle. Memos are now valid only while every change goes through their own node, so that needs its own argument.
- A node could also call itself ready only once it leads its shards again. That would slow an upgrade down, and not make it cheaper, so it was not built.
