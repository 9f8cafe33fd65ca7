# Erasing again destroyed a spared item, if another had been given away and erased

**How it showed.** An old app added two photos to a job. One was given away before a backup, and was later erased with its new job. The other had its key corrected and was given away after the backup, and the job was erased. After a restore, `erase again` took that photo with the job, and reported success.

**Cause.** A derived id changes with its key, so [the check](spared-item-goes-unrecognised.md) compares how many such items were spared with how many have left the record. The list left out the erased photo, but the restored cluster counted it as having left.

**Fix.** The list also has those derived items that the record gave away and that have been erased, each after a minus sign. The count leaves them out.

**Test.** `TestAnErasedItemDoesNotPassForOneThatWasSpared` in `internal/edge/api/items_test.go`.

**Cost.** The list of erasures may be longer.

**Review.** We tried two erased items that had left before the backup, one that left after it, and one of each, beside a spared item with a corrected key. To give away only the erased ones never let the erasure through, and to give away the spared one did. We found nothing.
