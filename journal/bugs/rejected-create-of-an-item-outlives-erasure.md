# A rejected HTTP edit that creates an item outlives the erasure of its record

**How it showed.** In a review of [the fix for items with one id](erasure-takes-edit-to-an-item-with-the-same-id.md). An edit was too wrong to be encoded. It created a photo in a job and then changed it, or it created a live photo again without naming its job.
The job's erasure answered 200, and the kept edit still had the caption (P18).

**Cause.** A create was tied to a record only by the parent that it named. And an item that the edit itself would have made was in no record, so nothing tied the later op to one.

**Fix.** A create that names no parent is treated as an update. An op on an item that an earlier op of the edit creates is erased with that op.

**Test.** `TestAnErasureTakesARejectedEditThatCreatesItsItem` in `internal/edge/api/items_shared_ids_test.go`.

**Cost.** None.

**Review.** The test fails with the fix undone. We tried 17 more rejected edits, erasing either of two jobs, before and after its move. They gave the parent as `parent`, as a number, null or empty, wrote the op's keys in capitals, or had a bystander's op.
Nothing outlived the job that it was made in. An edit that creates an item in one job and then gives it to another loses its values with the first, and keeps them if only the second is erased.
If it creates an item with the id of another job's, a later op on that id could mean either, and now goes with whichever job is erased first.
