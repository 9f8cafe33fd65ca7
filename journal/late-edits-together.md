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
So does an edit whose visit fails because its record has moved again, and the others go on. An itinerary is dropped after ten seconds.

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

## On nodes that are short of CPU

`national-scattered.yaml` has late edits in every backlog. On the slice, whose nodes are full even with the plain `national.yaml`, **it does not finish.** A storm's edit took 471 µs, where the plain one took 110 to 140.
After 150 s, 79 of 694 devices had yet to sync, and the rest were still being served at about 3,000 edits a second. The machine was busy, and the run was stopped before its checks.

We did not profile that run. But a smaller one ends in the same crawl, and we think that its pushes have given up [spans](across-shards.md#the-design), after three failures or a slow space. Each change of shard then takes a commit again.
With spans switched off to imitate that, two costs grew with the push, and not with what was decided.

| Of about 21 CPU seconds on three nodes | Before | After |
|---|---|---|
| Each commit cut all the remaining runs into pieces. It now stops at the first change of shard | 2.3 s | Too little to show |
| An itinerary lasted a second, so each turn that had waited made two more surveys. It now lasts ten | 1.4 s | 0.7 s |

Together they took that run's p99 from 43 s to 36. With spans on, one run each showed no gain beyond the noise: both had a tail of 40 s or more, for 300 devices that returned in 8 s. **The crawl is still there.**
A span that fails also drops the memos of its spaces, and the first span of such a push always fails. That is where we would look next.

## The last share ran out of time

Both guesses were near, and neither was the cause. We logged every span and stretch on the slice, with no absence and a warm-up of 4 s. Of about 2,500 spans that were sent, 755 failed because their last share had passed its half second, typically after some 30 runs.

A share that holds stages skipped [the line for cores](shortest-first.md), and held none. Here the first share is often a few late edits, and the last has the rest of the backlog. So the storm's heavy work escaped the line, and each share stood back for all other work.
Its time ran out by the clock, and all that it had decided was lost. Its space was then slow for 2.5 s, in which each change of shard took a commit of about 200 ms.

Such a share still joins no line. But it now counts against the cores, so other backlogs wait for it, and it works for 25 ms before it stands back. We did not measure those two changes apart.

| Single runs, in this order | Before | After | Before | After |
|---|---|---|---|---|
| Load average of the machine | 200 to 90 | 60 to 40 | About 35 | About 10 |
| Last shares with late edits that failed part of the way | 752 | 4 | 755 | 9 |
| Spans that were not sent, since the arbiter was slow | 1,384 | 25 | 1,422 | 35 |
| Stretches | 10,449 | 3,865 | 10,322 | 4,871 |
| Devices unsynced, of 694 | 98 at 70 s | None at 69 s | 21 at 94 s | 5 at 91 s |
| Median time to synced | 17.7 s | 14.0 s | 19.1 s | 12.5 s |
| CPU for a storm's edit | 273 µs | 234 µs | 304 µs | 282 µs |
| A live edit's ack, median and p99 | 0.32 and 3.3 s | 0.59 and 4.6 s | 0.27 and 3.9 s | 0.28 and 6.0 s |

Each run was stopped before its checks, and the nodes were full before the storm began. So the crawl is shorter, **live edits pay for that while it lasts, and the targets are still missed by far.**
The gain in CPU is within the noise. Stages are still ruled out after their second, about 210 and 410 times against 340, and we would look there next. And every push with late edits still takes a commit to meet the first, two surveys and a span.

## A second reading

The comparison now mixes forbidden edits with changes of user, and 150 such histories ended alike. It only moves jobs between pushes, so another test moves them during one, with children and a rejection among the edits. Its 40 runs found nothing.
The judges' two new excuses, for a kept id and for the position of an entry whose create was rejected, now have tests of what they must still report.
