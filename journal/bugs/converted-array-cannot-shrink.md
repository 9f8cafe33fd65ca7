# A record that a converted array has filled cannot be emptied

**How it showed.** An array whose items are converted keeps a copy for each change of version: 200 writes by two versions left 109 cells. Only the record's quota bounds that. At the quota only a write that clears a field is applied, and to clear the array drops none of the copies.

**Cause.** Each write reads what the other version last wrote, and pruning takes every output of a lens to depend on all of its inputs. An amendment needs the copies to repair the items that an author left alone.

**Fix.** None yet. A write that clears the array was made plain, and 42 of 42 cells still stayed: the memory that it leaves counts as depending on the other side's. To drop them, pruning must follow each output of a lens apart,
and the untranslated flag must stop passing through a memory. To stop tracking after some number of cells would drop none either.

**Test.** `TestClearingAConvertedArrayDropsItsCopies` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
