# An erasure empties the rejected edits to an earlier namesake and to its items

**How it showed.** In random stories of gifts, moves and erasures, in which a new job often takes the id of one that has left. A job left with its photo, and a second with its id was made and erased.
The space had kept an HTTP edit to the first job's photo, which was too wrong to be encoded. That edit lost its values, though the photo lives on (P16). So did such an edit to the first job itself.

**Cause.** The erasure empties the log of every record that has had the id in the space, and took each item that it found there for the erased record's. An edit that is kept as it was sent was matched by the id alone.

**Fix.** Such an edit is spared if the id was that of another record at its position, and that has left and has not been erased. Likewise an item that is found in such a stay is not marked as erased.
But the space then loses its last trace of the item. So it keeps a hash of the id under that record's identity, and the record's own erasure finds it there.

**Test.** `TestAnErasureKeepsRejectedEditsToAnEarlierNamesakeAndItsItems` in `internal/edge/api/items_test.go`. Of 30 random stories, 8 had lost an edit. None of 100 does now, and none keeps an edit to an erased photo.

**Cost.** A row for each item of an earlier namesake. The plan of an erasure reads the tenures of each record that can hold items.

**Review.** Three jobs had one id in turn, and the first two left for different spaces. Each had kept edits to itself, to a photo and to a deleted photo. They were erased in all six orders.
After each erasure, exactly the edits of the jobs erased so far had lost their values. Nothing broke.
