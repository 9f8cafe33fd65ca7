# The promise check on the second core

[The promise check](../lab/promises/README.md) was written for release 0.1, and fails on the second core. Which of its violations are intended, and which are faults?
A tester who had not written the core judged two runs on three nodes, and changed neither the product nor the checker's rules.

| Run | Edits | Violations | Evidence |
|---|---|---|---|
| Seed 13001, 60 s, with the overload | 7,860 | D43×6, P2×2, P3×186, P5×2, P12×10, P13×2, P15×40 | Three lines of each kind. The record is gone, and the disk was full late in the run |
| Seed 13002, 40 s, with no overload | 4,514 | D43×7, P2×5, P3×66, P5×4, P12×5, P15×36 | The whole record |

## Was an acknowledged edit lost?

**Not in the second run.** It had 4,439 applied edits. The final reads of 16 devices, and those over HTTP at every version, agreed with the model in every cell and sum. No read over HTTP was wrong at any time.
Erased records are not judged.

**For the first run we cannot tell.** It reported no P1, P7 or P8, but that proves less than it seems to. The checker files a missing part under P15 even in a final read, and reports D43 only once for each sum.
So an early wrong read can hide a wrong final state. For the second run, a scratch copy of the checker therefore tallied every wrong read of a cell: who read it, whether it was final,
and whether the reader had a write of its own to that cell or address. None was final, and the reader always had such a write, either with no verdict or with one that had come since its last sync.

## Faults of the second core

Each is among [the known issues](../docs/known-issues.md). None has a test yet.

**An acknowledged edit vanishes from its own device until the device has caught up** (P15's "item of an array", and one sum of D43). A device added an item and 9 to a sum, and was killed before it heard the verdicts.
It sent the edits again and got "applied". Then the item disappeared, and the sum fell from 142 to 133, for 0.6 s. Its store has both verdicts with position 0, although the log has the edits at 1096 and 1097.
A writer's row remembers only `recentSpans` stretches of positions, and `receipts.between` answers older edits with none. `hasReached` takes position 0 as reached, so `dropApplied` takes the edit off a copy that lacks it.
By the code, the edit would stay hidden while offline if the link broke then, and its user might enter it twice. That was not tried. The checker should have called this P6.

**A stale form's change to a sum conflicts with itself** (P12; 5 of the 34 such saves). A form showed 20, colleagues brought the sum to 38, and the user saved 24. The total, 42, is right, but a conflict offers 24, and keeping that would discard the colleagues' additions.
On one node, the same steps give no conflict, unless an unrelated record of the space is erased while the form is open. An erasure makes the device forget all its views, so the base goes without a cursor.
One of the five was saved before the run's first erasure had returned, on a record that then moved. Its cause is unknown.

**A child that was added offline to an erased record can be rejected as `invalid`** (P3; 22 in the first run, none in the second). If the device hears of the erasure before it has sent the create, it blanks the create's values, parent included.
The server then says "parent is required". With 4,000 edits queued ahead of the create, one node shows this. With 600, the code is rightly `record_erased`. By the code, an erasure later replaces such a reason with "erased".
The edit had to be rejected anyway, so only the code is wrong. The three cases that the first run printed are such creates. The other 19 could not be checked.

## Not explained

- **A device did not finish syncing in 240 s** (P13, first run). It began to wait at 55 s, just after two nodes had been killed and as version 3 was retired. The full disk is one possible cause. Another is a bug that was fixed at about that time, by which a device that followed an empty space never finished syncing: these cases do follow empty spaces. Neither is proved. None of the second run's 66 such cases hung.
- **A colleague's child showed without its parent for half a second** (one of P2's five). The parent had moved to a space that the device did not follow, and had been erased there. The device was catching up.
- **Some verdicts took 30 s.** One device's edit was made at 6 s, to a record that then moved, and its verdict came at 40 s. The device was connected three times meanwhile, for 3 to 5 s each, and got verdicts on later edits. No rule of the checker covers this, but it prolongs the views below.

## Intended changes

| Violation | What happened | The design |
|---|---|---|
| P3, "a divided edit" | `parted`, and not `applied` or `partly_applied` | "A transaction over two spaces was partly applied" is now "It is rejected as `parted`, and `retry()` sends the parts" |
| P3, "on top of a rejected one" | `parted` if the record moved, and otherwise no rejection | The same, and "A change to a deleted record or item was rejected" is now "It is applied out of sight, with a `delete` conflict" |
| P15, "part of a split field" | An old app's pending address hides a colleague's newer part, on that device alone | "A device merged at once" is now "A merge of text or parts may wait for the verdict". In one read it waited 0.7 s longer, for the copy |
| P5 | A write was applied in a space that its device does not follow. Until its verdict came, it hid later values | "It shows the newest copy of each record, with its pending writes on top" |
| D43, but for the fault above | A pending change to the sum of a record that has moved shows as the figure that was typed | A pending difference never shows twice, so it "shows as written" once the copy has been installed whole |
| P2, four of five | A device's own new child shows while its parent is elsewhere | [Moves](../docs/moves.md) states this limit, and it is a known issue |

**D43 is intended, but the user does read a wrong figure.** One device showed 18, then 23, then 8 for ten seconds, and then 44. No user document says so, and so it is now a known issue.

The two P3 stories stop at their first wrong verdict, so **neither run checked their sums** ("0 cases"). Six variants were played on one node with no faults, and the author retried what was rejected. Every total was right.

**One violation comes from the old protocol.** P13's "no device finished a download under overload" is `load.mjs` speaking protocol 7, which the server refuses. So the second core has not had this check's overload.

## What the checker must change at the switch

1. `load.mjs` must speak protocol 8.
2. `rejections.mjs` must expect `parted`, and a `delete` conflict in place of `record_deleted`, and go on to check the totals. "On top" needs another cause of rejection, such as a rule.
3. While a device has a write with no verdict, its read of that cell may be the written value. That covers all parts of an old app's address, and a sum whose copy has been installed whole. All other reads must stay as strict as they are, or the first fault above would pass.
4. A wrong final read must always be P1, and never be dropped as a repeat. A missing edit of the reader's own must be P6, even if it is a part.
5. A device's own pending child may show without its parent. Nobody else's may.
6. The rules about self-conflicts and groundless `invalid` must stay, since each found a fault.

The runs of clashes, restores, hardware and five nodes were not part of this review.
