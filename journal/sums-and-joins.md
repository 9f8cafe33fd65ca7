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

They are from `lab/bench/tablet/screens.mjs`, on SQLite with 2,000 pending edits to `minutes`. The machine was busy, and each range covers three runs. The first query is that of a new process, which has never run it before.

| Query | First, ms | Again | After an edit | Peak MB |
|---|---|---|---|---|
| Minutes by status | 257–339 | 38 | 2 | 150–170 |
| Converted metres by technician | 121–206 | 34–49 | 2–5 | 150 |
| Decimal prices by status | 122–201 | 54–66 | 3 | 150 |
| Minutes by asset, which makes 200,000 groups | 1,360–1,840 | 1,140–1,490 | 52 | 340 |
| 50 jobs with their assets | 56–78 | 9–14 | 3 | 113 |
| 500 jobs by id | 265–349 | 35–43 | 2 | 185 |
