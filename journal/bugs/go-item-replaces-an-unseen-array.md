# A Go device that added an item to an array which it did not have removed the others

**How it showed.** A device created an item of an extracted array in a space that it did not follow. The record's other items were removed, and no conflict was listed.

**Cause.** The item is sent as a write of the whole array. A device gave a base only to a record that it had, and a write with no base replaces the array.

**Fix.** If the device lacks the record, the write has the array as the device showed it for its base. So it only adds the item.

**Test.** `TestAnItemIsAddedToAnArrayThatTheDeviceDoesNotHave` in `client/forms_test.go`.

**Cost.** None.

**Review.** The case that first showed it was run again, and the array keeps its other item, with no conflict. The change to lowering was read. Nothing more was tried.
