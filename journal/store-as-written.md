# Store as written, translate on read

> **Partly replaced** in the second core. Edits are still logged as written, but readers no longer merge them: see [resolving each write once](resolving-once.md).

**Decision.** An edit is logged in its writer's version and never rewritten. Each version's view is
computed from those edits, through the lenses, when somebody reads.

Timings are from a shared 32-core machine under a load of 8 to 30, on one core. The same benchmark
moved by up to a factor of two between runs, so compare figures only within a table.

## The problem

An edit made offline on an old version must never be lost or corrupted. Lenses are written by people,
lose information and have bugs, and Fernhollow's bad version 6 undoes its own mistakes on the way back,
so no round-trip check can catch it. The question is where translation happens.

## Translate on arrival

Convert each edit to the newest version, store that, and convert down for older readers. It is the usual
design, and reading the newest version is free.

`Example_translateOnArrival` in `model/lens/alternatives_test.go` writes 10,000 v1 records, stores them each
way with the real lenses, and counts the values that v1 does not get back. The records are made up: half
the statuses are not a first spelling, and one location in fifty is not a pair of numbers.

| Stored | `status` | `pressure_psi` | `depth_cm` | `location` |
|---|---|---|---|---|
| At v5 | 5,024 | 971 | 0 | 0 |
| At a correct v6 | 5,024 | 971 | 1,141 | 2,094 |
| At the bad v6, which is then amended | 5,024 | 971 | 10,000 | 10,000 |
| **As written**, through the same incident | 0 | 0 | 0 | 0 |

Not all of these are grave. The pressures, and the depths at a correct v6, are off in the last binary
place, and most of those locations lost a trailing zero. But "ask Sam" became "other" and "by the gate"
became null, for good. After the incident every depth is out by ten and every pair is swapped. Going
back through the *bad* lens would save the records that old apps wrote and spoil those that v6 wrote;
telling them apart means remembering who wrote what, which is this design.

## A copy for each version

Keep every version's view up to date on each write. Readers pay nothing, and a writer reads what it wrote.

| | As written | And four more copies |
|---|---|---|
| Bytes of values in a record | 114 | 585 |
| CPU for an edit to `notes` | 0.15 µs | 11 µs |
| CPU for an edit to `address` | 0.32 µs | 13 µs |

(`Example_bytesOfACopyForEachVersion` and `BenchmarkEdit`, without storage.) The right column uses the
general translation that serves change feeds, so a design built for it would do better, and would pay
almost nothing for `notes`. The objections that remain are reasoned, not measured: a migration has to
backfill every record; a bad lens writes its mistakes into the other copies, so repair needs the
original edits anyway; and the work falls on the server during a reconnect storm, on every replica.

## What reading costs

The chosen design moves the cost to readers, so that was measured against targets.

| Benchmark | Target | Measured |
|---|---|---|
| Go: a 15-field record written at v1, read at v5 | within 3 times a read at v1 | 3.8 µs against 2.3 µs: 1.7 times |
| Go: a field with no lens, across 52 versions and across 1 | the same | read 437 and 427 ns; write 150 and 168 ns |
| TypeScript: the same, applied and read | the same | 8.1 and 8.3 million a second; 6.5 and 6.7 when busier |
| TypeScript: one-field edits through 5 `convert` lenses | 300,000 a second | 778,000; 468,000 when busier |
| TypeScript: Fernhollow v1 to v5, the whole record read after each edit | | 345,000; 256,000 when busier |

Go figures are medians of seven runs (`go test ./model/lens -bench .`). TypeScript figures are the best and
the worst median of five from several sittings (`npx tsx bench/lens.ts` in `js/client`). The last row is
harder than the target asks, since every read runs all of the record's lenses again; it was below 300,000
on a busy machine until [a later pass](sdk-margins.md#five-lenses). The TypeScript core is 5.5 KB minified and gzipped, without
expressions.

One wrong guess: a hash map from slot to route seemed constant enough. With it, a field with no lens
read in 720 ns across 52 versions and 500 ns across one, probably because Go's smallest maps are
cheaper. Slots now index arrays, and the difference is gone.

## How we know that it is right

A fold is computed on every device, in two languages, so the two must agree exactly.

- **363 vectors**, with answers worked out before running them. Two were wrong at first, both about the
  order of cells within an op; no answer about a value was.
- **The laws** of spec/lenses.md held on 6,000 random histories of 60 edits, over trees of up to 8
  versions with forks, rollbacks and amendments. In half of them every lens function was replaced by a
  hash of its inputs. Each step is also compared with a plain model of the fold.
- **Go against TypeScript**: 1,002,000 random edits in 5,010 such trees (seeds 201 to 203), with hostile
  text and numbers. 679,297 applied, 113,272 of them with conflicts. After each, the verdict, the
  surviving cells and every version's document were compared: 4.0 million documents, 2.0 million with an
  untranslated field. There was no difference. Lone surrogates cannot reach a lens; each language has
  its own test that validation refuses them.
- **Planted bugs**: a write that echoes back up its own lens fails 21 vectors, a write that does not
  cross a fork fails 8, and keeping the last cell of each slot fails 5. Each also breaks a law in the
  first random history.

Both implementations were written together from one text, so agreement cannot show a mistake that they
share. That is what the vectors and the model are for. All of this ran on x86-64 only.
