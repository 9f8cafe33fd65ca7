# A chain of merges that nobody ends fills the quota of its record

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** Two versions took turns on one value, and each write missed the one before. After about 3,500, the next such write was rejected as `quota_exceeded`, and kept.

**Cause.** A record keeps a merged write until later ones that missed nothing have replaced all that it could affect. That never happens if every write of the version that sees the whole value races. Nor does it if both versions see parts, and one part is never written.

**Fix.** None yet. The cells cannot be dropped while an amendment may give a lens any functions, and must then give what they would always have given. Some amendment reads every one of them ([the proof](../pruning.md#what-pruning-cannot-bound)). To fold old cells into a value, on the server or by having a device write every part, would replace a rejection that keeps the work with a value that no amendment repairs. The proof does not say that the cells must stay in the record. The server could keep old ones elsewhere, give devices their fold, and compute that anew for each amendment. That is a new kind of storage, and we have not built it.

We did build the first way as an experiment: at 32 cells, a plain write of every part ended the chain. In 60 histories of 150 racing writes behind a wrong lens, that kept a record to 31 cells where it had 153, and no version read anything else.
But once the lens had been amended, 31 of the 60 had a value that was wrong tenfold, in a field that none of the racing writes had touched, and nobody was told. So it is not used.

How near ordinary use comes depends on the lens. In this table, two versions take turns at random on one value of one record, and nobody writes its third part. With all three parts written, none of these histories leaves 1,000 cells.

| Lens | Writes that missed another | What happens |
|---|---|---|
| A split | 0 to 90% | At most 122 cells in 36,500 writes |
| A merge and then a split | None | Two cells for every three writes, and no rejection in 36,500 |
| The same | 10% | As many cells, of which 1,347 are merged, and no rejection in 36,500 |
| The same | 50% | The quota is full after 14,300 writes |
| The same | 90% | The quota is full after 5,700 writes |

[A sum no longer grows](additions-fill-the-quota.md) while its writers are mostly in sync. It still does behind a lens with no scale if every write races, or if two versions take turns whose units are both coarser than one between them, as boxes of 12 and of 10 are on two branches.

One edit that sets the whole value, or every part, after a sync ends the chain, and the rejected edits can then be retried.

**Test.** `TestAChainThatNobodyEndsStaysWithinItsQuota` in `model/lens/known_test.go` is expected to fail. `TestYearsOfTurnsLeaveAChainFarBelowItsQuota` in `model/lens/survey_test.go` shows the histories in which every part is written.

**Cost.** None.

**Review.** We ran the same ten years with a part that nobody writes, which gave the table above. It showed that two earlier claims were too strong: that ordinary use never leaves 1,000 cells, and that no fix is possible. The limit still takes thousands of races between two versions, on one value of one record.
