# An erasure empties a rejected edit to an item that lives on elsewhere

**How it showed.** A job gave a photo to another, and an HTTP edit to the photo was rejected and kept. The second job moved to another space, and the first was erased. The kept edit lost its values, though its photo had not been erased.

**Cause.** [An erasure takes each item](edit-to-item-of-gone-record.md) in the record's history, unless another record of the space has it now.

**Fix.** It also spares an item whose row of holders is under a record that has left, and has not been erased. The erasure of that record still takes the edit.

**Test.** `TestAnErasureKeepsARejectedEditToAnItemThatWasGivenAway` in `internal/edge/api`.

**Cost.** The plan of an erasure reads the space's rows of moved items.

**Review.** Its test fails without it. In 150 random stories of gifts, moves and erasures, no kept edit outlived an erasure of its photo that answered 200. But an edit was still emptied [if the item was given on in a later space](erasure-takes-edit-to-item-given-on.md).
