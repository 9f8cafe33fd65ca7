# Sums and joins on a device

**The problem.** A dispatcher's tablet holds 200,000 jobs and 300,000 assets. To add up minutes by status took 4 s in a loop, and 7 s and 1.6 GB through TanStack DB, since both decode every record.
To join 50 jobs with their assets there took 12 to 17 s. And `in` compared every record with every value, so 2,000 ids among 100,000 took 4 s. The target for each is 200 ms.

## Sums

[The index](records-on-disk.md) already has each field as a column for each chunk, in the app's version. So a sum is one pass over two columns, and only the records with pending edits to those fields need their documents.
The question was how to keep it up to date.

| Option | |
|---|---|
| Run it again after each change, as `watchCount` does | 35 to 50 ms for each keystroke |
| Remember each record's contribution, by its id | It needs the column of ids, and a map of 200,000 entries |
| Keep totals for each chunk, and merge those | Each change then costs chunks times groups |
| **Remember which rows of each chunk were counted** | Chosen. It takes a byte a record. A chunk never changes, so its columns still have the old values when a record has to be taken out |

To subtract floats would let a live figure drift from a fresh one, and from a colleague's, whose chunks are in another order. So [sums are exact](../js/client/src/queries/exact-sum.ts), and are rounded once when they are read.
Whole numbers stay in a double while they fit, and fractions go to a few big integers. That costs too little to tell from the noise. There is no minimum or maximum, which cannot be subtracted: `list` with a limit of 1 gives those.

## Joins

A reference is looked up by its id, so the only design is the shape of a row. We first meant to give a copy of the record with the asset as one more field. But a form's save finds what was shown [by the object's identity](equal-forms.md),
and would have had a stranger with a field that the schema lacks. So a row is `{ record, asset }`, and both are the very objects that `get` gives.

## Where the code is

The core had 14 bytes to spare. A synchronous call cannot fetch code, and an offline tablet could not either. So the main entry adds these methods, as it adds files, and `/core` does without.
To pass them in through the database's constructor cost the core 60 bytes more than to wrap `space` afterwards.

## Figures

They are from `lab/bench/tablet/screens.mjs`, on SQLite with 2,000 pending edits to `minutes`. The machine was busy, and a range covers three or four runs.
*First* is the first query of a new process that has never run it. *Next launch* is one run of a process that has.

| Query | First, ms | Next launch | Again | After an edit | Peak MB |
|---|---|---|---|---|---|
| Minutes by status | **257–361** | 105 | 35–38 | 2–3 | 150–180 |
| Converted metres by technician | 121–206 | 167 | 34–50 | 2–5 | 150 |
| Decimal prices by status | 96–153 | 130 | 54–72 | 2–4 | 150 |
| Minutes by asset, which makes 200,000 groups | **1,360–1,840** | **1,030** | **1,020–1,490** | 40–56 | 330–360 |
| 50 jobs with their assets | 41–78 | 42 | 9–14 | 1–4 | 110–140 |
| 500 jobs with their assets | 138–196 | 157 | 23–31 | 2–3 | 140 |
| 500 jobs by id, one run | 92 | 98 | 2 | 2 | 144 |

Two cases miss the target. A sum of a field that 2,000 pending edits have changed must read those records, which takes 60 ms in SQLite and twice that in code that is not compiled yet. From the next launch on, `open` does that in slices.
And a group costs about 5 µs to make, sort and freeze, so the target holds up to perhaps 20,000 groups.

| Change, by itself | Before | After |
|---|---|---|
| `in` keeps its values in a set: 2,000 ids among 100,000 | 3.5–4.5 s | 72 ms |
| Up to 2,048 ids are looked up, with no pass over the index: 500 among 200,000, first | 265–349 ms | 92 ms |
| A decimal's digits are parsed from its key as a number, and not from its text as a big integer: again | 150 ms | 54–72 ms |

## A stored index for each order was not built

A cold open to a sorted page takes 75 to 130 ms with 50,000 records, and 234 ms with 500,000. With 2,000 pending edits those are 176 and 299. The target is 50 ms for all.
We had guessed that a stored, sorted index was most of the way there. But at 500,000 the query is only 35 ms of the profile. The rest is to load and check every chunk's head and ranges (about 130 ms), and the collector (43).
The pending edits add 50 to 65 ms, to parse and lay them. And where many records have been replaced since their download, finding what they replaced took another 260 ms.
So such an index pays only together with heads that stay on disk, stored marks of what is replaced, and a queue that is parsed on demand.

## A second reading

We ran the SDK's tests of moves, restores, erasure, rejections, access and migrations with live sums and joins on every collection. After each change those were compared with a fresh query, and with a loop over `list`.
Six random histories of 2,500 records on SQLite added batches of up to 900 edits, moves, erasures and `leave`. Nothing differed. A sum beyond the largest double is `Infinity`.
