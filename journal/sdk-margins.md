# Room under the SDK's two tightest targets

> **Measured on earlier code.** These figures are from before [the device's index](device-index.md) and [merging](merging.md).

**The problem.** After [the first pass](device-storage.md#the-cold-open-with-photos), edits to Fernhollow's record through five lenses ran at
275,000 to 317,000 a second, against 300,000. A cold open with two photos a record took 225 to 280 ms at the median, against 300, and three opens
of 21 were over.

All figures here come from 4 cores of a shared machine at a load of 14 to 51, with Node 20. It drifts by more than most single gains, so each
change was bundled on its own and the bundles took turns, process by process. Neither benchmark was changed, and nor was the stored format.

## Five lenses

V8's profile was flat, because it charges the engine's own work to whichever line caused it. `perf` showed some of that work by name.
Each row adds to those above it. The figure is the median, over five processes, of the best of 11 short runs, so it is higher than the benchmark's.

| Thousands of edits a second | Fernhollow | |
|---|---|---|
| Before | 383 | |
| No closure made for each loose enum | 434 | Most of this is the benchmark's: `tsx` names each closure as it is made, which an app's bundler need not |
| A view is filled in once, not copied from a blank and then overwritten | 470 | The first pass had missed this gain |
| Steps that carry their slot | 459 | Dropped |
| Indexed loops in the fold | 475, then 488 | Dropped: too little for how they read |
| `new Array(n)` for `Array(n)` | 517 | V8 was converting each array, from integers to floats to anything. Five converts in a row went from 755 to 1,291 at best |

A view that starts as `{ id }` is a trap. With 16 more fields V8 makes it a hash table, and filling it takes 969 ns where the copy took 506. One that starts
as `{}` follows the layout of the blank, which is kept for that alone, and takes 297. Fernhollow's record is too narrow to show this.

Not built: keeping each fold's plan, by the order of its cells. It would save the walk backwards, but it is a cache with no natural bound.

The benchmark itself, old and new in turn. Median (worst run):

| Thousands of edits a second | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Fernhollow, before | **251** (190) | 324 (308) | 348 (241) | 324 (317) |
| Fernhollow, after | 441 (400) | 418 (399) | 477 (423) | 476 (457) |
| Five converts, before | 630 (364) | 663 (571) | 476 (413) | 536 (519) |
| Five converts, after | 1,096 (1,055) | 1,150 (1,065) | 938 (741) | 1,043 (993) |

## The cold open

Of 209 ms, loading took 58, indexing the photos by parent 27, and making 5,000 documents 89. We looked for a way not to do one of these, and found
none that we wanted. All three were reasoned about, not built:

- **Lists made when first read** would skip two thirds of the records. But a document must not change once the app has it, and the cost would only move past the clock.
- **Documents stored beside the cells** are in one version's shape, which [the storage avoids](device-storage.md#the-choice), and do nothing for an upgrade.
- **Many records in each row** changes the format, and makes each change rewrite its neighbours.

**A bucket is loaded as one row.** SQLite finds the 17,000 rows in 8 ms; the rest is the driver making an object and a buffer for each.

| Reading every row | ms, median of 11 |
|---|---|
| One by one | 48 |
| As arrays, not objects | 45 |
| With `mmap` | 44 |
| Joined as hex, which is safe in any SQLite; decoded in JavaScript, or by `unhex` | 65; 46 |
| Joined as bytes | **32** |

The first pass dropped this, since `group_concat` is made for text. The fear was right: on a file in UTF-16 it gives back other bytes, of the same
length. So the query refuses such a file, and the length is checked against the sum of the rows'. On a mismatch or an error the bucket is read one row at a
time. So are edits, always, since they are JSON. `adapters.test.ts` fails without any one of the three guards. The price is that the rows share a buffer, which lives until
the last of them is replaced. So only the first load joins, or each later one could leave another copy behind.

**The rest is small savings:** a table's view holds its bucket rather than finding it for each record; the index of parents walks the rows rather than
looking each up; a number of two bytes skips the general loop; and opening with nobody signed in no longer copies and compares every pending edit.

Tried and dropped, each worth 5% or less: arrays for sets in the index, which makes a move cost as much as its list is long; not sorting lists that
are in order; not decoding authors; indexed loops over the rows. Not freezing documents would save 2%.

With two photos a record, process by process. Median (range) of 41:

| ms | Before | After |
|---|---|---|
| Cold open | 228 (192–300) | **189** (169–263) |
| Offline upgrade | 193 (172–240) | **162** (139–213) |

The benchmark itself, old and new in turn. Median (worst) of 7:

| ms | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Cold open, before | 214 (249) | 215 (278) | 293 (**357**) | 241 (**302**) |
| Cold open, after | 207 (238) | 184 (213) | 242 (**353**) | 176 (180) |
| Offline upgrade, before | 165 (190) | 255 (**310**) | 255 (289) | 201 (210) |
| Offline upgrade, after | 170 (202) | 242 (268) | 169 (208) | 143 (154) |

That is a sixth less. Of 56 opens, five were over 300 ms before and one after, at a load of 47. In three of those four rounds the first download
at version 1 looked slower. Process by process it is not: 227 ms before and 225 after, and 311 and 305 on SQLite at version 5, as medians of 21.

## On a machine that ran nothing else

`8aa8ce6` and `3d9b58f` in turn, four times each. It was slower than ours, and drifted as much. Median (worst):

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Fernhollow, thousands of edits a second, before | **288** (267) | 300 (281) | **289** (280) | **273** (197) |
| After | 410 (392) | 362 (**236**) | 342 (320) | 375 (331) |
| Cold open with photos, ms, before | **313** (377) | 243 (282) | **323** (343) | **328** (348) |
| After | 209 (227) | 232 (264) | 250 (269) | 273 (292) |
| Offline upgrade, before | 224 (284) | 210 (222) | 259 (304) | 264 (288) |
| After | 168 (200) | 173 (199) | 206 (234) | 229 (248) |

So on that machine the old code missed both targets in three runs of four.

## After merging

Merging and formulas brought the five lenses down to 306,000 to 379,000 edits a second on a quiet machine. We tried three changes, each on top of the last, taking turns in one process. The figures are the
medians of 100 short runs, in thousands of edits a second, in each of two orders.

| Before | `isWellFormed` in place of a pattern | Indexed loops in the fold | A short path for slots with no lens |
|---|---|---|---|
| 380, 382 | 410, 395 | 418, 397 | 408, 420 |

We kept the first two, and dropped the third, whose gain was within the noise.
