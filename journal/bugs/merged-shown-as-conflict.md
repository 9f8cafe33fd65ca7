# Writes that had merged were shown as conflicts

**How it showed.** Twenty old apps each added one item to an array of 50. All the items arrived, yet the server listed 54 conflicts and every tablet was told of one.

**Cause.** A conflict was hidden only if it held the cells that show that it merged, and it held them only up to 8 KiB.

**Fix.** Those cells are never left out. If they are too many for the write to pay for, [its conflict is chained](merge-limit-items.md) and shares them. The checker no longer excuses a false conflict on a busy record, or a conflict without its lost value.

**Test.** `TestEveryTabletsItemArrivesAndNobodyIsTold` in `model/lens/losers_test.go`.

**Cost.** As for the limit of 32 merges.

**Review.** With a context of four or more cells left out of its conflict, the test fails. We tried nothing more.
