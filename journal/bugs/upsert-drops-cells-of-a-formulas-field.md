# An upsert drops some changes to the cell of a field that has a formula

**Who found it.** [The law of imports on random schemas](../the-law-of-imports-on-random-schemas.md), by a model, in its first 1,000 stories.

**How it showed.** In four ways, each with no conflict and no bad row.

| The cell | Cause | Fix |
|---|---|---|
| It is newly filled with the formula's value, and somebody has written another | A cell that a formula gave left no trace, so it might have been there before | It is said, unless the formula reads other records |
| It is emptied after somebody has written the field, and the record has moved | The history was asked whether an import had written the field, and a move keeps only the last write | It is asked whether anybody has. If nobody has, the empty cell is said |
| It is emptied, and the record is deleted | The row had lost its empty cells before it was compared | The deleted record is compared with the whole row |
| It is unchanged, while somebody and then the row change the formula's input | The record differed from the cell, so that was left out as if she had written the field | The cell is written unless somebody has written the field |

A history shows a said cell like a write, so the first version of this fix emptied such a field. The base now names the fields that still follow their formulas.

**The tests** are `TestAnEmptiedCellLeavesAFormulaThatHadGivenItsValue` and `TestNightlyUpsertsKeepTheirRulesOnRandomSchemas`. Its seeds 26, 8, 32986 and 40739 showed them.

**The cost.** The first upsert of a cell that its formula gives makes one edit that changes nothing.
A formula that reads other records still has the first fault. To say such a cell [had been tried](../what-a-row-said.md), and kept the formula's new value in place of the row's. Its script is `lab/open/office/cell-that-equals-a-formula-over-other-records-is-not-written.mjs`.

**Review.** A second model played six random nights on 150 jobs, with and without an upgrade from 0.4. No unchanged cell replaced a technician's figure, and the same file again changed no record. On a record that 0.4 imported, a cell that is newly filled with its formula's value is still dropped, as one with a default is.
