# Deciding an edit without reading its record

## The problem

The leader now resolves every write against its record. Records rest in compressed pages of 128 KB, with a tail of the log on top, so reading one is dear:
with the full steps alone, a storm's edit costs the leader 67 µs and a live edit 240 µs. The whole edit, on three replicas, is meant to cost about 43.

## What the design chose, from a spike

Before the core was built, a spike with its own small resolver compared layouts on Fernhollow's storm. These are the leader's µs for an edit.

| Layout | µs | Also |
|---|---|---|
| Read the page and the tail, for each record | 265 | |
| Read them once for a run | 30 | A live edit costs 160 |
| Keep them decoded through a push | 22 | 16 with pages of 4 KB |
| The same, with one mark for each record | 40 | 52% of writes count as contested |
| **A mark for each field, hashes for plain values, and heads in memory** | **3.7** | 32% are contested |
| That, with values in place of hashes | 4.0 to 5.3 | Heads are five times larger |
| That, with heads on disk | 4.0 | Saves only 67 KB a space |
| That, with a rejection contesting all its author's writes | 6.0 | After two weeks, 91% are contested |
| That, with pages of 32 KB, or of 8 KB | 2.9, 2.8 | Downloads grow by 9%, or 25% |
| That, with a dictionary and pages of 4 KB, or of one record | 2.7, 2.2 | Downloads grow by 12%, or 44% |
| That, with uncompressed rows | 1.9 | 2.3 times the bytes |

It also chose to log a run as it came with sparse results, to write history only at the fold, and to rebuild marks from logged results, never by resolving again.

## What was built

There are three tiers, in `internal/shard/decide/marks`. Each gives exactly the result of the next, or declines.

1. **Marks** answer an uncontested write, a plain overwrite, a first create and a simple delete. That is 89% of a storm.
2. **A head** is the cells and claims of one field. The real resolver decides on it, so merging is still written once. That is 11%.
3. **Whole records** serve retries, settlements, contested deletes, writes to deleted records, formulas and rules. That is 0.2%.

The leader keeps the tail's steps in memory, in a list for each record, so neither of the last two reads the log.

Four things differ from the design:

- **A rejection contests all of its subject's later writes, and not only the fields that it wrote.** The spike's rejections were writes to deleted records, which are now applied. So rejections are rare,
  and one stored position for each subject needs no rebuilding. A plain field with a mark does not depend on the base at all. Any other write falls only to the second tier.
- **A hash only ever refuses a shortcut.** Different hashes prove that values differ, and equal ones go to the resolver. A merging field's base must also match the hash of the present value.
- **A new leader does not derive claims to make marks.** That would cost about 50 ms a space, by estimate. It takes each record's last position from its ledger's header, and calls everything before that contested.
  Rebuilding takes about 11 ms for 5,000 records and a tail of 3,000 edits.
- **A record is repaired before an edit only if the edit writes an amended field, or is judged by a rule.** Repairing before every edit took 7.4 s of a 48 s run with a rollback, and this takes 3.7 s.

## Measurements

    go test ./next/internal/shard/decide -run '^$' -bench Leader -cpu 1 -benchtime 1x -crews 15

This times a leader from a request's bytes to its proposal's, with the garbage collector and without the replicas. The machine's 32 cores had a load of 20 to 30, and runs varied by up to 40%.
The ranges are of three runs, and the other columns of one. The spike ran on the same machine, at a load of about 14.

| µs an edit | Full steps alone | Now | Budget | The spike, run again | KB a space |
|---|---|---|---|---|---|
| Storm | 67 | 11 to 16 | 3.7 | 3.4 | 1,944 |
| Two weeks | 59 | 16 to 19 | 4.7 | 4.1 | 3,282 |
| Live | 240 | 32 to 34 | 8.8 | 6.2 | 1,501 |
| A hot space, live, merging | | 27 to 37 | 11.3 | 6.5 | 7,646 |
| Storm, with merging notes and sums | | 20 to 24 | 5.5 | | 2,618 |
| Two weeks, likewise | | 31 to 42 | 10.2 | | 4,875 |
| 150 backlogs to one space | 42 | 12 to 13 | | | 48,412 |

**Every budget is missed, by about three to four times, and so is that for memory, which was 0.3 to 0.5 MB a space.** In a storm's profile, about 3.5 µs go to unpacking pages and their ledgers, 3 to the resolver on heads,
1 to unpacking the push, and 2 to decoding, validating and marks. The spike's resolver knew Fernhollow's lenses and took 2.6 µs a write. The real one takes about 13, and about 8 for each earlier write that it must follow.
A live edit also pays for a transaction, which the spike did not have.

| Change, each by itself | Storm | Two weeks | Kept |
|---|---|---|---|
| Marks, with whole records for all else | 67 to 21 | 59 to 33 | Yes |
| Heads | 21 to 13 | 33 to 20 | Yes |
| Keep each record's first cells and folded steps on small fields, so that a head needs no page (`9e935759`) | 15.0 and 16.4 to 12.7 and 13.1 | 17.6 and 24.3 to 14.3 and 16.1 | No. It takes 0.6 MB more for each space |
| Pack results quickly | No gain above the noise | | No |

We gave up the third for its memory. A leader that is over its bound rebuilds a space for nearly every edit, which costs far more than 2.5 µs. With 1,500 spaces on a node, marks already need about 2.5 GB.

## Wrong guesses

- **We expected whole records to be good enough for the 11%.** Each cost about 120 µs: claims are derived lazily, so one contested write paid for all the shortcuts on every field of its record.
- **We expected pages to matter little at 1% of edits.** A backlog of 900 edits then unpacks most of a space's 22 pages, so the cost hardly falls until almost no edit needs one.
- **Encoding every head after each use** cost more than the write on a hot field, since a head holds the field's past values. Only small ones are encoded now.

## How we know that it is exact

Real devices play random histories on random catalogs, with rejections, retries, deletes, settlements and amendments. A shard gets the same edits among folds, failovers and lost answers, and every result
in its log is compared with the resolver's on records that were never stored. Of ten bugs planted in the shortcuts, it caught seven with its usual 24 seeds, and the other three now have tests of their own. It found these:

- A formula's children were missed unless their link also hid them.
- Whether an id was taken depended on when its record had last been pruned.
- In about one history in 75, an array behind a `convert` gave other values or conflicts if its record had been decoded afresh. That was in the resolver, and showed with the shortcuts off too.

A later run on 360 new seeds found that a simple delete lacked the note which the full steps write when its base rests on a rejected restore. Such deletes now go to the resolver.
Seeds 2026 and 4038 also failed, with the shortcuts off too. They showed [two older bugs](bugs/results-that-depend-on-storage.md).

One difference remains by design. For a field that does not merge, the marks trust the base of an author who had seen everything and has had no rejection here. If that base is false, and the write
equals the present value, the shortcut logs a cell that the full steps would leave out.
