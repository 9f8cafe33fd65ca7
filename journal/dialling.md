# Finding a live node, and sparing a busy one

**The problem.** With a zone frozen, the storm's p99 time to synced was 5.0 s, and the slowest devices spent 4.7 s of that opening a socket. A device began attempts at 0, 0.5 and 4.5 s, so two silent nodes in a row cost 4.5 s.
With 18 shuffled URLs and a zone silent, one device in ten meets two in a row, and one in forty meets three (computed). A device that had been moved dialled only that node, and the SDK's first connection waited 1.5 s for the first.

Two more things made a fault worse. A lost node's idle devices all dialled at once, in front of those that had work. And a device that waited for a verdict pinged twice a second, and dialled another node if the Pong was late, which [helped to stall overloaded nodes](bugs/pings-starve-an-overloaded-node.md).

## The design

- **A device tries up to six URLs, half a second apart,** or twice as far apart as answers have lately taken. It does so at a launch, after a move, and when it tests its link. It then goes to the node that answered that test.
- **A node sends `Pace`.** `quiet` is twice as long as the device has waited, up to 4 s, and up to 2 s on a node that is short of CPU. `spread` is 4 ms for each connection that a core holds, up to 8 s. Under 250 connections a core it is nothing.

| Option | Verdict |
|---|---|
| A fixed spread of 5 s in the clients, as in the first trial | It would delay the changes of every idle device in a cluster of ten devices too. Only the node knows the size of the crowd |
| A field in Close | A node that is killed sends none |
| Keep a stopping node up for 5 s, and let its devices go slowly | It does nothing for a kill, and makes each restart longer |
| Store the link's measure, for the first connection after a launch | A tablet is often launched on another network. And the first launch would still lack one |
| Have the clients double their pause between pings, with no frame | It does nothing for the first Pong, whose lateness is what makes them dial |

At a launch, a link with a round trip of 600 ms cannot be told from a silent node. So the second attempt begins needlessly there. The Go client learns the round trip from TCP's handshake, and sends nothing on the second socket until the first has had its time.
A browser does not show that handshake, so the SDK pays for one or two more, once. If such a race fails altogether, both clients wait 1.5 s in the next, in case it was the race that filled the link.
We had expected no test to mind, and one did: it counted a slow link's dials, and now counts the connections that send anything.

**The cost.** After a fault or a restart, an idle device at a crowded node gets its colleagues' changes up to 8 s late. It connects at once if it makes an edit. A node that freezes while a device has been told to be quiet is left up to 10 s later.

## What each change gained

These are p99 and slowest times in seconds, from single runs of `make bench-zones` with 2,000 records a space, on a machine that was busy with other work. No run had a violation.

| | No fault | Zone killed | Zone frozen | Restarts in turn | A node starved |
|---|---|---|---|---|---|
| Before | 0.8; 0.9 | 1.5; 1.9 | 5.0; 5.5 | 7.1; 9.5 | 1.8; 2.9 |
| Dialling and `Pace` | 0.6; 0.6 | 1.4; 2.0 | 1.9; 2.1 | 3.8; 5.9 | 2.0; 2.7 |
| Those, and warm deputies | 0.6; 0.7 | 0.9; 1.0 | 1.7; 2.5 | 1.2; 1.5 | 2.4; 3.1 |
| The same, on cores a quarter slower | 0.7; 0.9 | 1.1; 1.4 | 1.8; 2.3 | 2.0; 2.9 | 3.6; 5.0 |

The generator, which has two cores, was 504 ms late at p99 in the first row, and 125, 42 and 72 ms in the others. So some of the gain for restarts is the generator's own relief from handshakes.
In the last row the starving began while the last restart was still being made good, and that run led to [asking the peers sooner](starved-nodes.md).

These have the full 5,000 records a space, and all three changes. They too are single runs on that busy machine, with no violation.

| | No fault | Zone killed | Zone frozen | Restarts in turn | A node starved |
|---|---|---|---|---|---|
| The target | | 1.5; 3 | 2; 4 | 1.5; 3 | 3; 5 |
| A first run | | 1.8; 2.4 | 3.0; 4.1 | 6.5; 8.0 | 1.8; 2.7 |
| After [the fix that it led to](bugs/disks-that-stall-together-crowd-two-nodes.md) | 0.6; 0.7 | 1.0; 1.4 | 1.6; 2.1 | 1.4; 1.9 | Not run |
| The same, on cores a quarter slower | 0.5; 0.6 | 1.0; 1.3 | 2.7; 3.0 | 3.8; 5.2 | 3.6; 4.7 |

A phase ended after four, five and two of the six restarts, because a node is not ready until it is warm. In the last row the generator was 745 ms late at p99. Most of the freeze's slowest devices came 13 s after the zone had woken, and we did not find why.
There, the first restart also came while the starved node was still refusing shards and devices, so four nodes carried the load.

An earlier trial, with 5,000 records a space, ran the parts alone. Steady dialling by itself took a freeze from 5.1 to 4.1 s, and made restarts worse, at 8.8 s against 5.7 and 8.4. Letting idle devices wait gained nothing by itself, and took a kill from 1.8 to 1.2 s on top of the other two. `quiet` has not been measured alone.

## What is left

In a freeze, the slowest devices meet both silent nodes (1.0 s), or wait for an election (1.1 s), and then need a plain sync (0.6 s). That is the floor for these timeouts.
