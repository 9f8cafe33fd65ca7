# The id of a moved item outlives the erasure of its array

**How it showed.** A part moved between two jobs, and the field that held the parts was then erased. The part's id stayed in the node's rows, and in those of any space to which the first job had gone.
A review of [the fix that lets a move carry those rows](item-move-is-split-between-spaces.md) found it.

**Cause.** A record has a row that says where its items have gone, by their ids. Only the erasure of the record dropped it. But an item's id is part of its array's value.

**Fix.** Each note in such a row now has the slot of its array. The erasure drops the notes on that array, and their keys are compacted with the others that can hold values. No later edit or move stores one.
The first fix dropped whole rows, and so could do nothing if the collection had another extracted array that stayed.

**Test.** `TestTheIDsOfMovedItemsAreErasedWithTheirArray` and `TestTheIDsOfMovedItemsAreErasedThoughAnotherArrayStays` in `internal/shard/space/items_away_test.go`.

**Cost.** A note has a few more bytes. The erasure of a field reads each such row, once in each space.

**Review.** This was of the first fix. The test fails with the fix undone. We played 32 more stories, with and without a conversion before the extraction: racing and rejected moves, jobs that left before or after the move, an erased destination,
and jobs that left after the erasure or between its publication and its work. No key or value of a space then had the id. By reading, the rows that say who has held an item still have a hash of it.
A reader of the second fix followed each place that makes a note, those of removed ids and of suffixes too. Each gives it the slot of its array, and both places that store a row drop the erased ones. That reader ran no new case.
