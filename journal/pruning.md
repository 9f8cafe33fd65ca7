# The fold and pruning

> **Partly replaced** in the second core. Pruning stands, but the leader now bounds how many cells a field keeps: see [resolving each write once](resolving-once.md).

**Decision.** A route belongs to a slot. Reading and pruning both walk a record's cells *backwards*
with one set of wanted slots. Reading then runs only the hops that it found; pruning drops the cells
that nothing wanted.

Timings are from a shared 32-core machine under a load of about 30, one core, median of seven runs.

## The problem

Records keep edits as written, so without pruning they grow for ever. Pruning may not call a lens: the
lens may be amended later, and the result must be what it would have been had the new one always been
there. It runs on every replica for every edit.

## Options

**Keep the last cell of each slot.** It gives the right answers for all of Fernhollow's own
migrations, which is what makes it dangerous. With a lens from `a, b` to `sum, gap`:

| Write | v1 reads | v2 reads |
|---|---|---|
| v1 `a` = 10, `b` = 4 | 10, 4 | 14, 6 |
| v2 `sum` = 20 | 13, 7 | 20, 6 |
| v1 `a` = 1 | 1, 7 | 8, -6 |

`b` is 7 because `a` was once 10. Drop that cell and `b` is lost. Two plain splits of one field on
either side of a rollback do the same. `TestPlantedBugsAreCaught` plants this pruning: 5 vectors fail,
and so does the first random history.

**Carry sets of cells forwards**, as first designed. It is right, and it stays as the definition and as
the model in `model/lens/model_test.go`. But it needs a set for every slot, and as the last section shows,
the number of cells has no bound, so a machine word would not do for a set.

**Carry one set of slots backwards.** Chosen. It is liveness analysis, as in a compiler: a cell is an
assignment, a hop is an instruction, and every slot is live at the end. It needs a bit for each slot,
on the stack. The property tests check on every edit that it keeps exactly the cells that the forward
model keeps. Validating, deciding and applying a one-field edit takes 150 ns, or 320 ns if the field
has a lens, and allocates nothing.

The same walk, started from the reader's slots, finds the hops that a read needs. Cutting routes
ahead of time for each reader cannot do that: a v1 reader needs `address` split only if some later cell
writes `city`, and that depends on the record. Started from one slot, the walk finds the writes to offer
for an untranslated field.

## Routes do not depend on the writer

We first defined a route by the writer's ancestry, which suggests one for each version and slot. But
the lenses that a write goes down are those that made its slot, whoever writes it, and the rule on
`restore` keeps every other lens of the ancestry away. So there is one route a slot. The model still
goes by ancestry, and the two agree on trees with forks and restores.

## What the first plan left open (reasoned, then pinned by tests)

- **Which value an untranslated field offers.** "The cell being carried when it failed" blames an
  innocent write: after `location` = "1.5,north", editing `lat` fails too. Remembering the first
  culprit makes the answer depend on pruned cells, so devices would differ. A field therefore offers
  *all* the cells that it depends on, which are just the ones that pruning keeps.
- **A failure must travel.** The null that it leaves goes through the next lens with no call, or is
  filled by a default, and would look like a true value two versions later. Any output of an
  untranslated input is untranslated. This can flag an output that did not use that input.
- **Cells from a later catalog** may have read anything, so nothing before them is pruned. The first Go
  short cut for fields with no lens forgot this; writing the specification showed it.
- **Several cells in one op** need no special case. Each hop is run again by the last cell that marks one
  of its inputs, so a failure between two cells leaves no trace.

## What pruning cannot bound

We had assumed that records stay small. Usually they do: under 10,000 random edits from all six
Fernhollow versions a record kept a median of 14 cells, and at most 15 (`Example_survivingCells`).

But if *both* ends of a path of lenses have several slots, and the two ends take turns writing only some
of them, every turn stays. That is a many-to-many `convert`, a `merge` and then a `split`, two splits
across a fork, or a `wrap` and then an `unwrap`. `BenchmarkTakingTurns` does the last:

| Turns | Cells | Write | Read |
|---|---|---|---|
| 10 | 10 | 0.5 µs | 6 µs |
| 1,000 | 1,000 | 34 µs | 560 µs |

Repeated edits from one end add nothing, and the chain goes as soon as one side is wholly written. It
is not fixed, because it cannot be while any lens may be amended into any other: some amendment reads
every one of those cells (the vector *a cell that this lens ignores is there for the next*). Folding old
cells into a computed value would bound it, at the price of an amendment that repairs only part of the
past. A record needs more than a thousand such turns before a read costs a millisecond, so the
exact amendment was kept.

The table is from before one later change. A write to a record of more than 32 cells now prunes only the end of the chain: it repeats the previous walk beside its own, and
stops where the two agree. After 1,000 turns it takes 0.3 µs, so folding a chain is no longer quadratic. We checked it by using it for every record in 1,000 random histories
of each law. A write that is contested still looks at every cell, a read still takes 0.5 µs for each, and only the record's quota bounds their number.
