# A record that a converted array had filled could not be emptied from a device

**How it showed.** An array whose items are converted keeps a copy for each change of version: 200 writes by two versions left 109 cells. Only the record's quota bounds that. At the quota only a write that clears a field is applied, and to clear the array dropped none of the copies.

**Cause.** That write was tracked like any other, so it depended on all the cells before it.

**Fix.** A write that clears an array is plain, so one at each version drops every copy. The copies themselves stay, because an amendment needs them to repair the items that an author left alone.

**Test.** `TestClearingAnArrayAtEachVersionDropsItsCopies` in `model/lens/items_test.go`.

**Cost.** None.
