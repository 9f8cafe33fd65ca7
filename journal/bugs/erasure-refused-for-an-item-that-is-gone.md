# An erasure can be refused for an item of which it would leave nothing

**How it showed.** A job had a photo from another, moved to a second space, and gave the photo on. Its erasure was refused, since the first job's history has the photo. But that photo does not go with it. By reading, the same 422 comes if the log has long dropped the values, or if the move was rejected and that edit is no longer kept.

**Cause.** [The check](erasure-hides-a-former-holder.md) knows that a record has had an item, and not whether the item's values are still there. Nor did an earlier space learn that the item was given on.

**Fix.** A record now [carries the list of the items that it has given away](erasure-takes-edit-to-item-given-on.md), and an item that comes back is taken off it. So the check passes over those items in every space, with no need to order one stay against another.
That replaces a rule which knew only of the gifts since the record's last arrival.

The 422 stays if the log has dropped the former holder's values, since that is not the only place for them. Its present cells may have the item in an old version's slot or in a base, and so may its conflicts and the devices that have it.
Nothing [tells the item in an old app's write](moved-item-outlives-erasure.md), so the server cannot show that they are gone. That refusal belongs to the same open bug.

**Test.** `TestAnErasureIsNotRefusedForAnItemThatWasGivenOnBetweenTwoMoves`, `TestAnErasureIsNotRefusedForAnItemThatWasGivenOnInALaterSpace` and
`TestAnErasureIsRefusedForAnItemThatWasGivenOnAndHasComeBack` in `internal/edge/api/items_test.go`. `TestAnItemIsErasedWithItsLastHolderAndNoOther` checks each answer of random stories against a model.

**Cost.** That of the list.

**Review.** In 100 new stories in which moved photos gained suffixes, every answer was right. In 100 in which jobs shared ids, no answer was a wrong 200, but [some were a wrong 422](erasure-refused-for-a-namesakes-item.md).
