# An item of an extracted list shows without its record, while that is being erased

**How it showed.** In the promise check with faulty hardware, with seed 11603. For under a second, a device showed a photo without its job (P2). The log has the photo's create at position 759, the purge of the job and its other photos at 760, and that of the late photo at 780.

**Cause.** [An earlier fix](erasure-purges-a-parent-before-its-child.md) leaves an empty deleted record in the place of a purged one, but only in the collections in which an expiry does. An expiry needs none for a list that every version ties to its record, since it purges the items first.
An erasure does not, and a version that has extracted the list shows an item whose record is missing. So that fix never applied to the schema in which the bug had first shown.

**Fix.** An erasure also leaves the empty record if some version has extracted a list from its collection.

**Test.** `TestAnErasureLeavesNoItemOfAnExtractedListWithoutItsRecord` in `internal/shard/space/erase_rounds_test.go`.

**Cost.** That of the earlier fix, in more collections: three more ops in the log for each erased record, which is listed among the deleted records, with its id alone, until the erasure is announced.

**Review.** The test fails without the fix. Between the erasure's commands we crashed the shard, restored it from a backup, and sent a restore, a create and a new photo for the job, which were rejected. We also tried more photos than one command takes, and a later rename in the extracted collection. No photo showed without its job. At the end no row held an erased value, the empty record had gone, and another job's photo was intact. We used no device.
