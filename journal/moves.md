# Moves

> **Replaced** in the second core: see [seats](seats.md).

**Decision.** The old space freezes the record, the new space decides the move, and the old space then drops the record and keeps an
address. A late edit is numbered by the old space, and decided as an ordinary run by the space that has the record now. Positions
are renumbered by rank, so no reader needs to know that a cell has come from elsewhere.

## The problem

To give a job to another crew, an app had to copy it and delete it. The copy had only the fields that the app's version could see, and
the first crew's offline edits were then rejected as `record_deleted`. Three things make a real move hard:

- The spaces may be on different shards, and a shard's state machine cannot call another.
- Apply reads no record ([apply](apply.md)), so it cannot pack one.
- A conflict is found by comparing an edit's cursor with a cell's position, and positions belong to one space's log.

## Moving the record (options reasoned, not built)

| Option | Why not |
|---|---|
| The old space packs the record into an outbox in one command, and drops it | Apply would read pages, a tail and all the space's conflicts, and replicas expire conflicts at different times. The record would be in neither space for a while, and a refusal would have to send it back, with edits already chasing it |
| Read the record first, and propose it if nothing has changed | A busy record would never move. And the test needs the log, which replicas trim differently |
| Freeze the whole space | It is the simplest. But a dispatcher who moves 500 jobs would keep it frozen nearly all the time |
| Two-phase commit, with a reservation in the new space | One more command, and a second thing that can be left locked. With two parties, the second can simply decide |
| **Freeze the record; the new space decides; the old one finishes** | Chosen: three commands, and the cells cross once |

## Forwarding an edit (reasoned)

The first sketch gave the edit its verdict in the old space at once. But the new space may have to reject it, because the record has been
deleted there or because a rule reads it. The device would have been told `applied` of an edit that was not. And its next edit, sent
straight to the new space, could pass the first. So the verdict waits, and the log of the old space gives none.

| To bring the verdict back | |
|---|---|
| Each space has an outbox, and the last sends a receipt to the first | Two kinds of message. Two edits in one outbox can take different ways if the record moves between them |
| The first space goes round by itself, and the others only redirect it | Each must remember its answer, with the edit's values. And the rules may stop in the middle of a run, so the answer comes in parts |
| **The new space treats the old one as a writer** | Chosen. Numbers, receipts, quotas, rules, held and kept edits all work as they did. A second move is the same thing again |

## Positions (reasoned)

| Option | Why not |
|---|---|
| Keep the positions, and make the new space's log jump past them | Every reader relies on a log with no gaps |
| Give all the cells the arrival's position, and keep the old one beside it | Every cell grows, and the conflict rule changes in two languages and the reference |
| **Give each old position that is still named a new one, in order** | Chosen. It takes an empty entry in the log for each, of about six bytes, and devices need do nothing |

An item that nobody has placed stands by the position of its create. So keys that were made from such positions are renumbered too. Keeping
the old keys would have put each item that is added later, in a quieter space, in front of the others.

## Why it is right

Each command is applied atomically, in its shard's order. Any command may be repeated, or arrive late. The argument uses these words:

| Word | Meaning |
|---|---|
| Begin, Finish | The old space's two commands: one freezes the record, and the other drops it |
| departure | One occasion on which a record left a space |
| delivery | The ops of one run that a space must forward. It is divided into *parcels* of consecutive edits |
| carrier | A node that takes a delivery from one space to another. Several may try at once |
| way | The spaces through which a record has moved since the edit's author last saw it |
| pin | To record, in the old space, the one space to which a delivery must be taken |

**A record ends in exactly one space.** Call a move by the position *n* of its Begin in the old space A.

1. From Begin to Finish nothing in A changes the record or those below it: edits to them are refused, and so is expiry. So every read of them in that time finds the same cells.
2. The new space B stores its last reply to A. It decides *n* once, repeats that reply for *n*, and takes no lower number. A begins its next move only after it has finished *n*, so the reply is there for as long as A needs it.
3. Finish acts only if A's move is still *n*, and only on B's reply. It drops exactly the records that B took, or none.

So the record is in A alone, or else in B and frozen in A with a Finish due. That Finish waits for no other move and no edit, and A's
leader proposes it if nobody else does. A Begin that arrives late is refused if the record has left since its proposer looked.

**An edit is applied once.** A decides each of a writer's numbers once (P3), and in that same command stores what it forwards. Nobody carries that until A has *pinned* it to
one space D, and A keeps the first pin that it is offered. So every carrier takes the same edits to the same D. D counts their numbers apart for each *path*: the writer, and the departure by which
the edits left A. Along one path the numbers only rise, because a writer has one delivery at a time, and its parcels go in order. So D can take any number at or below its count for a repeat.
If the record has left D meanwhile, D forwards the edits, and the same holds from there.

**A writer's edits stay in order.** A answers no run of a writer until its delivery is finished, and D does the same for a path. So a run has been decided
everywhere before the next is judged, and before its device is free to write to another space. Within a run, parcels hold consecutive edits, and each is decided before the next sets out.
An edit that A would decide itself ends the run there.

**To skip a space changes nothing but that space's log.** A carrier skips B only if what it has read shows that B would allow every op, and pass them all on by one departure.
A departure never changes once it is logged, so that is still true when the edit is applied, and an old replica can only show fewer of them. The carrier renumbers the edit with the function that B would have used.
B would also have noted each new child, and the carrier has it do so before the child is created.

**The way ends, and nothing waits in a circle.** An op follows only a departure that is later than what its author had seen, and it then counts as having
seen part of that arrival. So each step is later in the record's life than the last. A delivery waits only for deliveries further along that way, or for a move.

**Conflicts are those of a record that had stayed.** The renumbering keeps order, so a cell's position is at most an edit's cursor after it exactly if it was
before. All later cells come after the arrival, and so are unseen. That is why an edit goes the whole way round when its record has come back.

## Order across records

[The second audit](second-audit.md) found that late edits kept their order only for each record, which breaks P5. But an edit cost three commits in each space that its record had been in,
and in the fault suite a record moves dozens of times while an edit waits. In strict order those costs add up, since no edit sets out until the last has arrived.

| Option | `fleet faults --moves`, or why it was not built |
|---|---|
| Forward the edits to different records in parallel ("side by side") | Drains, but breaks P5 after a single reassignment |
| Strictly in order, through every space | Never drained: 1,048 and 2,079 edits were left on one device |
| In order until an edit is passed on a second time, and then side by side | We shipped this for a while. It broke P5 after two moves, and seed 2 was left with over 1,200 edits in three runs, the last at `4dc4246` |
| Each space learns a shortcut from the first edit that goes the whole way | Reasoned. That first edit is still slow, and in the suite nearly every edit follows another departure. A new child cannot use its parent's shortcut |
| The record carries all its earlier renumberings | Reasoned. Every move then pays for late edits that seldom come, and the record must still be found |
| Spaces only redirect an edit, and the carrier asks each whether it has applied it | Reasoned. It saves the pin. But "this space would pass the edit on" can stop being true, as when a new child arrives there, and a slow carrier then applies the edit again |
| The old space asks for the way before it decides the run | Reasoned. It takes as many commits as the pin, and the space must guess which edits it will forward |
| **Read the way, pin it in the old space, and commit only at its end** | Chosen. The cost does not depend on the number of moves |

These are the commits that an HTTP writer's edits take, counted on one node. The backlog is 200 edits that go round eight records, of which seven have moved.

| Moves of each record | 0 | 1 | 2 | 10 | 40 |
|---|---|---|---|---|---|
| One edit, at `4dc4246` | 1 | 5 | 8 | 32 | 140 |
| One edit, at `bdf6347` | 1 | 5 | 5 | 5 | 5 |
| The backlog, at `4dc4246`: out of order from two moves on | 1 | 235 | 62 | 436 | 3,400 |
| The backlog, at `bdf6347`: in order | 1 | 235 | 235 | 235 | 235 |

So a backlog whose records have moved just twice is slower than it was, which is the price of its order. The pin is a new commit, but the finish now shares one with the run's next edits.
A device's backlog also brings its token's claims at once, which saves the first of the five. The reads are one for each distinct space on the way. Their bytes do grow with the moves.

Four things took more thought than the shortcut itself.

- **New children.** A device that follows a space in between can edit, through that space, a photo that it created through the first. So each skipped space must know where the photo went, and erasure needs that too.
  An edit that creates children therefore takes one more commit in each distinct space that it skips, all at once.
- **Backups.** Neither that commit nor the pin takes a place in a log. A backup could hold the old space from before the pin, and the new one from after the edit. After a restore the edit would be pinned afresh, and could be applied twice.
  So each space counts such steps, and other spaces note the last count that they have heard, which lets [a backup](#backups) find a copy that was taken too early.
- **A part that is rejected.** An edit on top of a rejected one loses its base. The space that rejected a part used to lie on the way of the next edit, and now may not. So the old space notes it.
- **The reads were the larger cost.** We had taken a read to be much cheaper than a commit. At a load average of 99 on 32 cores, a linearizable read took 6.5 ms and a commit 9 ms, and each parcel needed nearly three reads.
  The way needs no fresh answer, so any replica that keeps up now gives it, in 0.5 to 1 ms. A node without that replica still pays a round trip for each read, which we have not measured.

A way stops early, and the space there finds the rest, after 1,024 moves, 4,096 notes of new children, or 1 MiB of one space's renumberings. It also stops where a move has parted the edits' records.

The runs below were all `--moves --nodes 3 --faults 33 --rate 600`, on seeds 1 to 6, at load averages of 100 to 280 on 32 cores. Most devices end with 2,000 edits pending, and have two minutes to drain.

| Code | |
|---|---|
| `bdf6347` | All six passed. Draining took about a minute |
| `bdf6347`, with `--splits` | All six drained, the slowest in 115 s at a load average of 280. But four then ran out of time reading records' histories. Each such read decoded every conflict of its space, and loaded the record again for each that a move had copied |
| `cea54f9`, with `--splits` and that mended | All six passed |
| `810577c` | Five failed a new check, that devices tell of conflicts in moved records: see [below](#a-delete-that-hid-work) |
| With that mended | Five passed. In seed 5 a device was put back to a backup, and a node was still deciding its dead launch's pushes 38 s later, when the final reads began. The checker needs edits to have stopped, so the run failed. The suite has since been made to wait for such pushes |

At `bdf6347` the simulator passed 3,000 seeds with moves, and ten with a death at each step. It caught each of six bugs planted in this design, and the fault suite each of two. The simulator first missed one, a cursor that a skip
does not renumber, because its only conflict came before any move.

## A delete that hid work

Suppose that Bo deletes a record without having seen Ana's edit to it. A device stores only the delete, and works out from the deleted record which edits that hid. So once the record had moved away, the device stopped reporting
the conflict, even if it followed the new space. It now keeps that conflict when the record arrives. A device that does not follow the new space cannot go on reporting it, since it would not hear of a restore. So the checker
demands this conflict only of the devices that follow the space in which the record ends.

## Rejected edits that are made again

Several people can make one rejected edit again, and a space marks each such op so that it counts once. The marks stayed behind when the record moved, so a second person could add to a sum again in the new space.
They now move with the record. An HTTP writer's edit is named by its position, which means nothing in another log, so that is renumbered as its conflict is. Naming it by its writer and number instead would have changed
both SDKs, and one name may be used in several spaces (reasoned).

## What a late edit may touch

The same audit overwrote a record of the new space that had never moved. It sent a late create of a child with that record's id, and a create of a record that exists is an update.
The old space cannot know which ids the new one uses. So the new space keeps a row for each record that has come from another, and lets a forwarded edit touch only those and what is below them. Testing only
for the moved root among a record's ancestors would have needed no rows, but rejects a child that is put under another moved record. The rows do not expire.

Our first rule was too strict, as the fault suite showed five times in 92,000 forwarded edits. Two devices may create the same child, and the first copy may have left by any of its parent's departures.

It was also too lax from the second space on, where it trusted every record that had ever come from the space before. A late edit could so overwrite a child that the second crew had sent on earlier.
We found that while writing down when a space may be skipped, and a test then showed it. A forwarded edit now may not touch a record that left a space before the edit's own records arrived there.

## Two copies on one device

A device that follows both spaces could hold a record twice, and its write to one copy did not show in the other. A launch was still taken to have seen all its own writes. Our first repair made an exception for a write that had lost its base, and
missed the general case. [One copy](one-copy.md) replaces it.

A form had the same fault with no move. It finds what its user had not seen by taking cells back, and missed a write that had been merged into a pending edit. It now goes by that write's stamp too.

## Repeats of a long push

A push that alternates between shards takes a proposal for each run, and so did each repeat of it. A device whose connections lasted 500 ms therefore never saw a verdict, though all its edits were applied. Sending verdicts
as they come would have changed both SDKs. Instead a node first asks each shard once which of the runs are decided, and answers with those.

## Backups

Shards are copied one after another, so a move during a backup could be restored to both spaces or to neither. Pinning a snapshot of every shard, with markers
as in Chandy and Lamport, would pause nothing. But it would hold every replica's old files for hours, and fail whenever the wrong node restarted. Instead each
space notes the last position that it has heard of each other space. The backup compares those with the heads in its files, and copies again any shard that is behind. It holds
moves back only then, and only to be sure of ending. A cluster with no moves pays nothing.

## Who may follow a record

The sketch said "subjects known before the move". Those who had written to the space are too few: a new technician's first edit may be the late one. The census
of devices is lossy, and knows nothing of spaces. So a space stores one row when it first meets a subject that may write to it, which costs a first reader one commit.
That row is the only thing that a space pays for moves if it never makes one.

## What it costs (measured)

Three nodes on one machine, over HTTP, with a load average of 47 to 230 from other work. So these show proportions, and no more.

| | |
|---|---|
| An edit, before any move and after some (p50) | 5.4 ms, 5.1 ms |
| An edit that is forwarded once, twice (p50), before edits skipped spaces | 19 ms, 28 ms |
| A backlog of 1,000 edits: at home, all forwarded | 24 ms, 32 ms |
| A move (p50, p99) | 21 ms, 35 ms |
| 500 moves from one space, by 16 callers | 10 s |
| A move of 4,000 children | 138 ms |
| Applying the largest arrival, and its finish (`BenchmarkLargestMove`) | 28 ms, 31 ms |

The last was 190 ms and 62 ms while only bytes counted towards a move's size, so cells and conflicts now have a weight. A move is priced by its records, and large ones share one lane on each node.
With one subject moving the largest trees without pause (`lab/bench/node -attacks none,moves contain`), the others' p99 was 367, 131, 165 and 265 ms in four runs, against 11 to 65 ms with no attack.
On a quiet machine it was [about 140 ms](containment.md#three-attacks-that-missed), and in later runs [up to 499](containment.md#tiny-merges-and-a-second-full-run). Half of a finish goes on looking for earlier addresses, which is the next thing to cut.

## What the tests found

- **An op's `follows` named edits by numbers that belong to a space.** An op that followed its device's edit 20 to one space also passed for having seen edit 8 to another. Between two copies of
  one tablet that would be a quiet overwrite. The fault suite showed it in all of four runs. A number now carries a hash of its space wherever it is not at home.
- **An author who had heard that the record had left** was taken to have seen all of it while it was away, but none of it once it had come back. Its copy had none, so it is now none in both cases.
- **Forwarding was too slow to drain.** At first each stretch of consecutive edits to one record went by itself, one after another. A backlog of 1,000 edits that alternated between two records, each moved twice,
  took 6.8 s, and three fault runs never caught up. Sending departures side by side took that to 45 ms, but [broke P5](#order-across-records).
- **The Go client let a new edit follow one that it showed from another space,** by a number that meant nothing there. The checker reported the conflicts that devices then had with themselves (P12).
- **The Go client kept the new space's name in the frame's buffer.** One time in eight, the next frame overwrote it before the test looked.
- After those fixes, `fleet faults --moves` passed seeds 1 to 3 (99 faults, 1,307 moves, 114,000 forwarded edits), and seeds 11 to 13 with `--splits` (60 faults, 23 splits, 653 moves).
- Six bugs were planted, and the simulator caught each: no freeze, no memory of the reply, no test for repeats, a cursor not renumbered, a verdict that does not wait, and conflicts left behind. They were not tried on the fault suite.
- Our wrong guess was that only the verdict needed care. Most of the work was in what else assumes that a record has one log: the order of lists, the change feed's replay, a device's recognition of its own edits, and backups.
