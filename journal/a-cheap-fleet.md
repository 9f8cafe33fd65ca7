# Making the fleet honest, and then cheap

## What its devices got for free

Every absent device knew its leader, however long it had been away. None had a TLS session, renewed a token or sent a report, and every update of a sum was a typed figure.
[The guide](../lab/fleet.md#what-a-device-remembers) says what they do now, and lists the short cuts that stay.

We expected to add the hourly reconnection. But both clients make it only for a node that the app's URLs do not name, and the fleet lists every node, as the manual advises. So a real device of this fleet makes none.
A real one also keeps its note for good. What goes stale is the cluster's side, and we cannot know how far, so a long absence takes the worst case.

## The problem of its cost

A generator's lateness counts as the servers'. At full size half of the generators were a second late at p99. In a later run they were 380 ms late while they used under half of their cores.
The series of that run showed why: the CPU rose by a core whenever the heap grew, by 200 MB a second, and peaked at each collection.

| Cause | Change |
|---|---|
| A packet woke three goroutines, and set a timer | A [pump](../lab/link/pump_linux.go) polls thousands of sockets each millisecond, and wakes a device once |
| A first touch of memory is dear in a virtual machine, and a collection makes everything late | The generator takes room for the run's garbage, in huge pages, before the clock starts |
| A backlog's edit left 6.5 KB of garbage | Packets, columns and unpacked runs reuse their memory, which leaves 3.6 KB. The Go client shares the gain in packing |
| The copies of the spaces were two objects for each record | They have no pointers now |
| One goroutine made all live edits, and waited behind a hot crew's locks | Each depot and each large crew has its own. A small run with a hot crew had been 6.7 s late at p99, on a very busy machine |
| Each edit made its whole first record again, to find one base | Each field has its own random numbers, so only that field is made. This changed the first records, so older data is loaded afresh |
| Every follower decoded each live edit, and the first did so twice | A follower whose bytes have the same digest skips that, as it did for long runs |

## Figures

One generator of 6 cores had 10,800 devices of the national fleet, with TLS and its links, at the full rate of edits and returns for 20 s. Three nodes had 8 cores each. Old and new ran alternately on a quiet machine.

| | Old | New |
|---|---|---|
| The generator's CPU seconds in the timed phase | 83.6, 80.7, 80.2 | 49.2, 53.4, 50.7 |
| Its lag at p99, in ms | 84, 69, 59 | 5.0, 4.7, 5.1 |
| The outage's p50, in ms | 311, 305, 303 | 316, 316, 317 |

Our time limit stopped the third new run while it was checking. The others had no violation. The changes were not timed apart there.
On a busy machine, all but the two about garbage and its room took a quarter of this load from 77 s to 65, and the writing of backlogs from 28 s to 16.

**The pump had added 4 ms to each round trip,** which is the last row. Its usual delay is now taken off the link, so a single packet may come up to 1.5 ms early.

## The generator's share of a return

A line adds up the time for which bytes that had arrived were not taken, or the server's were not noticed. With the delay in starting the device, that is `generator_late_ms`.
It is too high where a wait overlapped the server's own work, and it leaves out the device's computing. So no target is judged by it.

## Can a redirected device be stranded?

In two runs at full size a few devices never synced, and most had last been redirected. But the report gave only why a device's *last* connection had ended, and kept that while the next one was open.
So they may have been connected to their leader and waiting. The report now says which. Those runs' records are gone, so we cannot tell.

We found no way to be stranded in either client's code: a move that fails leads back to the app's URLs, and a device that has failed one is served where it is.
We also froze a generator for most of 50 s, in spells of up to 7 s, while six nodes were restarted in turn or a zone was frozen. Of 600 returning devices with no memory of a node, 176 were redirected before they had synced. All synced, with no violation.
That tried the Go client's session, and not the SDK.

## A return's round trips

On real machines, with 60 ms to each device, a typical return took two round trips for its socket and two for 600 edits, or four for 2,000. What it had missed came one to five round trips after its verdicts.
Both ends start with a window of 12 KiB, which is about what TCP allows. So the slack against the limit of 0.35 s is in the server's window, and in the 130 KB that it has to carry.

## What stands in the way

We aimed for half of the CPU, and have 63%. A fifth of the rest is compressing backlogs, a fifth is system calls, and a seventh is handshakes, all of which the real client's code does.

| Not built | |
|---|---|
| Compress each backlog beforehand | It would take a real cost out of every return |
| Put a link's whole delay on the way up, and read the socket directly | A break would lose other bytes than it does now, which the tests of brief connections depend on |
