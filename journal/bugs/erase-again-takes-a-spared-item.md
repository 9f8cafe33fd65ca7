# Erasing again after a restore destroys an array's item that the erasure had spared

**How it showed.** A photo of an extracted array was filed under the wrong job when a backup was taken. It was given to the right job, and the wrong one was erased. After a restore, `erase again` erased the photo with that job, and reported success.

**Cause.** [The refusal for a child](erase-again-takes-a-spared-child.md) looked only for records, and an item is part of its record's value.

**Fix.** A line of the list of erasures has `spared`: a hash of the id of each item that the record had given away. `erase again` passes those on, and the record is refused while it has one of them.

**Test.** `TestErasingAgainTakesNoItemThatWasGivenAway` in `internal/node`.

**Cost.** Each page of the list reads the rows of its spaces' moved items.

**Review.** The test fails if the command does not pass `spared` on. The item was still destroyed if a move had renamed it, if an old app had changed its key, or if its next record had moved, given it on and been erased. [All three are fixed](spared-item-goes-unrecognised.md).
