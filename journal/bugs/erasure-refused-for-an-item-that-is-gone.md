# An erasure can be refused for an item of which it would leave nothing

**How it showed.** A job had a photo from another, moved to a second space, and gave the photo on. Its erasure was refused, since the first job's history has the photo. But that photo does not go with it. By reading, the same 422 comes if the log has long dropped the values, or if the move was rejected and that edit is no longer kept.

**Cause.** [The check](erasure-hides-a-former-holder.md) knows that a record has had an item, and not whether the item's values are still there. Nor did an earlier space learn that the item was given on.

**Fix.** None yet for an item that was given on in a space which the record has since left, or whose values are gone. The first story is fixed. The erasure tells the earlier spaces which items its records have given away since they last arrived, and those spaces pass over them.
That needs no comparison of two spaces' positions, since the present stay is later than every other. If such an item has come back, its own row lists the record as a former holder, and the check follows that as it does any other.
In 150 random stories of gifts, moves and erasures, the needless refusals fell from 28 to 3, and no erasure wrongly answered 200.

A gift in an earlier stay may be older than a receipt in another space, and nothing orders the two. To search the holder for the values needs what [the trial of cutting an item out](moved-item-outlives-erasure.md) lacked: a way to know the item in an old app's writes. A needless refusal is the safer mistake.

**Test.** `TestAnErasureIsNotRefusedForAnItemThatWasGivenOnBetweenTwoMoves` in `internal/edge/api/known_test.go` is expected to fail. `TestAnErasureIsNotRefusedForAnItemThatWasGivenOnInALaterSpace` and
`TestAnErasureIsRefusedForAnItemThatWasGivenOnAndHasComeBack` in `internal/edge/api/items_test.go` show what is fixed.

**Cost.** Two kinds of row have one more number. The check for a record that has moved reads its space's rows of moved items. Where it still refuses, `reserve` erases the record all the same, but the answer is 422, and `erase again` counts it as failed.
