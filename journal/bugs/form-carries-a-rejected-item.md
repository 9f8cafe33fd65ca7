# A form that showed a rejected addition saves it, if nobody has written the field since the create

**How it showed.** In the stories of [retried items](retried-item-is-taken-for-an-equal-one.md). A form shows two saws that a pending edit has added to an array, and that edit is rejected. The form is then saved with a change to one saw.
An old app stored both saws, and nobody was told. In a new app the one saw came along with no conflict, so a retry of the addition doubled it.

**Cause.** A form looks for the writes that it has not shown, or that a rejected edit had covered, but stops at the create. So the save did not say that its base may be one that the record never held.

**Fix.** If no write accounts for what the form showed, and the device has a rejected edit to that field, the save says that it is on top of a pending edit. It then makes only its own change.

**Test.** The stories of `js/client/test/retries.test.ts` in which the change is pending and the colleague adds nothing.

**Cost.** None.

**Review.** Eight of eight stories that we ran fail with the fix undone. Forms that also reversed the array or added another item, over three rejected saws, stored each item once.
