# One busy space on several cores

All figures here are from a shared and heavily loaded machine, where three nodes and the generator had four cores between them. CPU times varied by a third between
runs, and times to sync measured little but the lack of cores. So we judged by the CPU time of the one goroutine that decides the space. Most figures are single runs.

## The problem, and the floor

A crew of 150 brings 225,000 edits to one space. To sync in 3 s, that goroutine may take 13 µs an edit, commits included.
In `hot-crew.yaml` it was busy for 3.1 s of 3.5. In `hot-crew-merging.yaml` it was busy for 11.1 s of 11.3:

| Work | Seconds |
|---|---|
| Merging texts | 3.5 |
| The rest of resolving a write on its field's head | 2.8 |
| Deriving heads | 1.4 |
| Packing results | 1.2 |
| Encoding heads, only to measure them | 0.5 |
| What must be done in order: decoding, marks, the log | 1.7 |

The last row is the floor. Even a free merge would have left 7.6 s, so no local change could be enough.

## Resolving ahead

The heads of different fields share nothing, and a head stays good while those that come from it are tried and thrown away. An edit's position can be guessed, since even
a rejected edit takes one. So once the first edit of a run has been applied, the space's goroutine sorts the rest by field, and other goroutines resolve each field's writes in order.
It then decides every edit as before, and takes a prepared result only if the stamp is the guessed one and the field has had nothing else. Otherwise it does the work itself.
`TestResolvingAheadGivesTheResultsOfTheFullSteps` spoils the guess with rejections, rules, second creates and edits of several fields.

Contested edits are then decoded three times, so this is done only once a space has worked for 25 ms without a break. The other goroutines' time is charged to the writer.

We did not build a split of the space by record. Positions, rules, parents and quotas all span records.

## What each change gained

| Change | Commit | By itself |
|---|---|---|
| Line up words in pooled memory, with a table for the tokenizer and a sieve before each map | `f858499f` | Merging: 3.5 s to 1.5. Old and new agreed on 150,000 random merges |
| Resolve ahead | `898d42eb` | Moves 4.8 s off the goroutine, and adds about 0.25 |
| Estimate a head's size | `089cd563` | 0.71 s to 0.14 |
| Tell from the mark that a head is current | `9151b6a4` | 0.27 s to about 0.1 |
| Pack results on other goroutines, 16 KB at a time | `786a8775` | 1.24 s to 0.10, with downloads of the same size |
| Leave shared words out of a conflict's digest | `bbaec7cb` | In `BenchmarkLeader/hot-crew-merging`, 3.8 s to under 0.4 |
| Drop the oldest heads at the limit, and not those just used | `da6e27ee` | Not measured. By reading, the busiest fields were derived again for every push |
| Begin the slowest fields first, and encode small heads there | `caf97c44` | Nothing that four busy cores could show |

Together, the goroutine took 2.4 s in `hot-crew.yaml` and 3.6 s in `hot-crew-merging.yaml`, where the old code took 4.6 and 12.5 s within the same few minutes.
With no generator beside it, `BenchmarkLeader/hot-crew-merging` took 66 µs an edit after the first four rows, 39 with `-awaited`, and 16 with that after all of them.

## Wrong guesses

- **That the library's own concurrent encoder would do** (`0a7206a5`). Its blocks are 128 KB, and many runs' results are smaller. It left 0.4 s of packing, and its writer also waits for the last block.
- **That a hot space has a long queue at its leader.** Gateways hold most pushes back, so about one job was waiting. The space's unbroken working time is the better sign (`822ed2ae`).
- **That signposts could be cached by the version of the space's layout** (see below). A hot space folds all the time, so they were mostly built again: 7.7 s became 6.2.

## A tick in a list of 150

A write decoded three or more copies of nearly the same array, and each lens copied every item. Items are now decoded once for each write, compared by address, and copied only if a lens changes them (`cf7018ab`).

| `BenchmarkEditsToOneArray`, µs an edit, in turn | Before | After |
|---|---|---|
| One version | 365, 340, 295 | 202, 234, 155 |
| Three versions | 569, 572, 554 | 251, 240, 250 |
| Three versions, racing | 751, 747, 661 | 348, 339, 347 |

The cost still grows with the array, and will until an edit carries only the items that it changes.

## 2,000 followers

`hot-followers.yaml` needs 100 to 190 CPU seconds for its generator alone, so four cores cannot judge it. Spread over 60 s, with a quarter of the live edits, every device synced, with a p99 of 4.6 s in one run and 9.8 s in another.
The generator was 20 to 30 s late in those. Of the servers' 89 s, sockets took 25, folds 15, downloads 11 and deciding 8.

Two thirds of a download went on passing over other authors' sections in the layers of conflicts, with a cache miss for each. The cache now keeps a signpost for each kilobyte of a large layer, by its page's position.
That cut the search from 7.7 s to 2.5, and downloads from 11 s to 5.7. The p99 of that run was 0.8 s, but the machine was quieter, and the generator only 4 s late.
At its full rate, the scenario ran once, on the old code: every device synced, with a p99 of 71 s and a generator that was 87 s late.

## What is left

A merge still scans and logs its whole text, and copies the claims on its words. A text to which every racing writer adds therefore costs more with each.
Each device of the merging crew downloads 14.5 MB, against 6 MB without merging. To log a merge as a splice would cure that, but changes what every device installs.
A space also decides nothing while its last transaction commits, which is about a tenth of its time.

Listing 40 conflicts among 100,000 records over HTTP already took 2.1 ms (`BenchmarkListingConflicts`, with a warm cache), and was left alone.
