# The conflict rule

> **Replaced** in the second core: see [claims](derived-claims.md).
>
> **Partly replaced.** Writes that this entry refuses to blend now [merge](merging.md) when their authors changed different parts. The rest still conflict by this rule.

**Decision.** The later write in the log wins, field by field. It is reported as a conflict with each
surviving cell that its author had not seen, that another author wrote, and whose slot its route sets.

## The problem

When a write supersedes one that its author had not seen, both devices must be able to learn of it.
With one version that is easy: the same field. Across versions, two writes with different names and
types can be the same field, or part of it. And the rule runs on the write path, where no value is
decoded and no lens is called.

## Who wins (reasoned, not measured)

| Option | Why not |
|---|---|
| The later device clock | Clocks may be wrong by any amount. A tablet set to next year would win for a year. |
| Blend: keep an unseen v2 `postcode` under a later v1 `address` | It makes an address that nobody wrote: a York street with a Leeds postcode. |
| Keep both, and let the reader choose | Every view would need a type for "several values", in every version, old apps included. |
| Reject the later write | An offline edit would be lost because somebody else was online. |
| **The later place in the log** | Chosen. It is the same everywhere, and the loser is kept in the conflict record. |

## What to report

The first design said: report a cell *when it is pruned* by an author who had not seen it. That is
wrong. v1 writes `address`; v2, not having seen it, writes `postcode`. The address cell survives,
because `street` and `city` still depend on it. So nothing is reported, though the first technician's
postcode is gone. The same happens to an array under a write to its head. (The vectors *a part
conflicts with an unseen whole, which survives* and *a head conflicts with an unseen array*.)

`Example_conflictRules` in `model/lens/alternatives_test.go` compares three rules. Six devices, on
Fernhollow's versions 1 to 6, make 10,000 random one-field edits to one record, each having missed the
ten edits before it. An *overwrite* is judged from outside: the earlier author read its own value before
the edit, and reads something else after. There were 4,796.

| Rule | Reported | Overwrites missed |
|---|---|---|
| The same slot | 3,344 | 1,584 (33%) |
| The cell is pruned (the first design) | 4,606 | 412 (9%) |
| **The new cell's route marks the cell's slot** | 5,249 | **0** |

The zero is no accident: a write changes only the slots that it marks, so if a cell's slot is not
marked, its author still reads what it wrote. The rule also leaves alone what does merge: `city` over
an unseen `postcode` marks `address`, but not `postcode`.

## The price

It reported 453 more than there were overwrites. Those are writes that left the same value in place,
and writes over a whole that had already lost another part. Telling them apart means comparing values
through lenses. That would put lenses on the write path, and let an amendment change whether a logged
edit had conflicted. So the rule errs towards telling people.

It costs one comparison when the author has seen the record's last cell, and otherwise one bit test for
each unseen cell and each set.

## Showing one

A lone `postcode` means nothing to v1, and the cells that were beside it may be pruned. So each side is
shown as *what the contested fields would read if that write were made again now*, which is also what
"keep mine" would do, together with the value exactly as written. The first depends on the record's
present state; the second never changes.
