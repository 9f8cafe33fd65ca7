# Erasing without VACUUM

**The problem.** SQLite leaves old copies of rows in the gaps of pages that it rearranges, so [each erasure ended with `VACUUM`](bugs/erased-value-in-sqlite.md). Leaving a space counts as an erasure.
Leaving five tiles of ten records took 2.9 s beside 150,000 other records, and 93 ms without them. It also needed as much free disk as the file had.

## The options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Put the VACUUM off, or share one among several erasures | The values would stay after `leave` has resolved, and the screen would freeze all the same |
| Rewrite only the neighbours of a deleted row | An old copy stays in its page, and the rows of that page drift with each rearrangement. We could not bound how far |
| Zero the gaps ourselves | That writes behind SQLite's back, and no driver on a tablet can |
| A table for each space | An erased record would still rewrite its whole space, which is often the whole file |
| Keep each value wholly in overflow pages, which never move | A leaf keeps at least 489 bytes of a row, so this wastes 12% and doubles the reads for a record |
| Never delete, but overwrite with zeros and reuse the row | It needs an allocator of our own, and the file would never shrink |
| **Give each large row a leaf to itself, in a table of their own** | Chosen |

An old copy survives because a page is rebuilt with fewer bytes than it had. If every row fills its leaf, that cannot happen: a page either gets one row, which covers the last, or is freed and zeroed.
How much of a row lies in its leaf is its length modulo 4,092. So [a value is padded](../js/client/src/storage/sql-tables.ts) until that is nearly a page, however long it is.
Chunks, their heads and indexes, and the parts of files go there. The table of small rows is copied and dropped after an erasure, which zeroes its pages.

## What it gained

The figures are from a busy machine, in single runs. Those before are of release 0.3.

| | Before | After |
|---|---|---|
| Leaving five tiles beside 150,000 records | 2.9 s | 0.10 s |
| The same with nothing else on the device | 0.09 s | 0.03 s |

On a file of 147 MB with 500,000 records and 2,000 pending edits, the small rows are 2 MB, of which the edits are 0.8. The rest is each chunk's ranges and its last piece. So the cost still grows with the store, but is about 1% of it.
Reading a piece from both tables takes 11.6 µs, against 11.0 from one.

`test/storage/sweeps.test.ts` plays random writes of all sizes, and searches the raw file. Without the rewrite all three of its histories find an old copy, and without the padding one does.

## What we had not expected

- The parts of a photo were deleted after the erasure's VACUUM, so the start of one could stay in a gap until the next. They are now padded too.
- A sweep could clear the note that another process had just written, that one was owed. The note now has a random number.
- The test's first marks were like `<98>`, and it found one that had never been erased: the number of an overflow page ended in the byte for `<`, just before the `98>` of `<1298>`.

## What is left

VACUUM is still used when free pages and small rows make a third of the file, since only it shrinks a file. It is also used where the argument above fails: with another page size, and with SQLCipher.
A file of an earlier release needs it once. That sweep first moves its large rows and its photos to the padded table, a few in each transaction, so it writes the file twice. We did not do that at the first launch, which must stay quick.
The name of a space that has been left may stay in a gap of the padded table's index. No value does.

## A second reading

We filled a store of release 0.3 and one of 0.4 with 2,800 records, overwrites, photos and pending edits. On each we left spaces and erased five records, and searched the raw file.
We also killed the process 5 to 350 ms into `leave`, and gave it a disk with 0 to 8 MB free. Nothing was lost, and no value of a record stayed. On a full disk, `leave` succeeded and failed where 0.3's does.
As in 0.3, a space's photos are deleted shortly after `leave` resolves, or at the next launch. We found [one bug](bugs/sweep-hides-rows-from-earlier-release.md), on going back to 0.3.
