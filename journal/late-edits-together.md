# Late edits travel together

**Decision.** When a device's edit is first sent elsewhere, its node finds the records of all the push's late edits at once. It then cuts the runs wherever the space that decides them
changes, and sends the pieces as it would any runs. Each late edit keeps the visit that it would have had alone, so the leader decides it by the same code.

## The problem

[The benchmark of shapes](../lab/bench/returns/README.md) moved every job of a tablet that had 500 edits. Its return took 18 s, against 0.29 s. With a tenth of the jobs moved, 2,000 edits took 5.9 s.
Each late edit took a commit at home to hear that its record had left, a read for each hop, another commit at home to look for a receipt, and a commit at the seat: about 35 ms.

## What must stay true

[An edit is decided once](seats.md) because its carrier finds the seat first, asks the edit's own space for a receipt afterwards, and is refused if the seat has moved since.
Nothing in that argument limits the time between the steps, or how many edits take them together. So the steps stay, and each is taken once for a push:

1. The edits' own space *surveys* them. It lists those that it would send elsewhere, whatever it makes of the edits before them.
2. The node finds all their records, with one read for each space on the way.
3. The seats of the children that they create are fetched, in one move for each destination, and step 2 is repeated.
4. The space surveys them again, which is the look for receipts.

An edit gets no visit if its records are erased or frozen, if a recovery may have torn it, or if it is from release 0.1. Those take the old way, one by one, as do programs' edits.
So does an edit whose visit fails because its record has moved again, and the others go on. An itinerary is dropped after a second.

## Options

| Option | Result |
|---|---|
| One visit for a stretch, with the union of its records | Reasoned. Fifteen places in `decide` read the visit, and several ask whether *this* edit named a record. A union would let one edit vouch for another's parent |
| The node decodes the edits, and no survey | Reasoned. Which parent an op names depends on the space's seats, and the space must lend the edit's files |
| Remember where each record was, and still carry edits singly | Reasoned. It leaves two commits of three for each edit |
| **A visit for each edit, in ordinary runs** | Chosen. Passes over several spaces and spans over several shards then serve late edits unchanged |

## What each part gained

The times are in seconds, from single runs on a busy machine. The plain return took 0.3 s for 500 edits, and 0.55 to 0.7 s for 2,000.

| Shape | Before | With itineraries and passes | With spans too |
|---|---|---|---|
| 500 edits, every job moved | 18.0 | 0.35 | |
| The same, moved twice | 19.3 | 0.37 | |
| 2,000 edits, a tenth moved within the group | Not run | 0.78 | |
| The same, to another shard | 5.9 | 3.0 | 0.93 |
| 500 edits, of which 250 add items to 50 moved jobs | Not run | 0.42 | |

Finding the records once only halves the scattered case, since each change of shard still takes a commit.
A fetch used to serve one parent, because a child leaves on its parent's terms. A move now keeps those terms for each seat, and the last row would otherwise have taken 50 moves.

Mixtures of shapes then showed two mistakes of ours. With late edits in two spaces on different shards, 2,000 edits took 8.6 s: the first late edits had made three spans fail, and the carrier had given spans up.
A new itinerary now forgives those failures, and it takes 1.6 s against a plain 0.8. After 100 relaunches, each writer's verdicts went home in a call of their own, which took 1.1 s. They now share one, and it takes 0.66 s against 0.36.

## What the comparison found

A test plays random histories with and without itineraries, and demands the same verdicts, records, conflicts and kept edits. It found three things in the old way.

- **A verdict could change when it was asked for again.** A late edit that lacked access had its receipt on the seat. The carrier took that receipt for a fresh refusal, and sent the edit home, where it became `overtaken`. That is fixed.
- **What another user of a device inherits depends on where the runs end,** if some edit was `forbidden`. That verdict is not inherited, and the new user's own receipt ends the inheritance for later runs. It is older than this change, and [is fixed wherever the log shows the edit](bugs/forbidden-edit-ends-inheritance.md).
- **So does the place where an edit is rejected, if it rests on a create that was.** The repeat of that create fetches its seat again, unless its own space has the receipt. The test only demands that both ways reject such an edit.

## What it costs

A push with a late edit pays for two surveys, each of which decodes all its edits. The verdicts on a writer's last late edits take one more commit to bring home, so that a repeat of the push needs no search.
The log of the edits' own space has a change for each piece, and the device gets those back whole, with no echo: 85 kB for the fourth row.

## A second reading

The comparison now mixes forbidden edits with changes of user, and 150 such histories ended alike. It only moves jobs between pushes, so another test moves them during one, with children and a rejection among the edits. Its 40 runs found nothing.
The judges' two new excuses, for a kept id and for the position of an entry whose create was rejected, now have tests of what they must still report.
