# The id of a moved item outlives the erasure of its array

**How it showed.** A part moved between two jobs, and the field that held the parts was then erased. The part's id stayed in the node's rows, and in those of any space to which the first job had gone.
A review of [the fix that lets a move carry those rows](item-move-is-split-between-spaces.md) found it.

**Cause.** A record has a row that says where its items have gone, by their ids. Only the erasure of the record dropped it. But an item's id is part of its array's value.

**Fix.** None yet if the collection has another extracted array that is not erased. Otherwise the erasure drops the rows, and their keys are compacted with the others that can hold values. No later edit or move stores one.
A note does not say which array it is of. To drop the other array's notes too would let a late removal miss its item in silence, so a fix needs the slot in each note.

**Test.** `TestTheIDsOfMovedItemsAreErasedWithTheirArray` in `internal/shard/space/items_away_test.go`. `TestTheIDsOfMovedItemsAreErasedThoughAnotherArrayStays` in `known_test.go` there is expected to fail.

**Cost.** The erasure of a field reads the key of each such row, once in each space.

**Review.** The test fails with the fix undone. We played 32 more stories, with and without a conversion before the extraction: racing and rejected moves, jobs that left before or after the move, an erased destination,
and jobs that left after the erasure or between its publication and its work. No key or value of a space then had the id. By reading, the rows that say who has held an item still have a hash of it.
