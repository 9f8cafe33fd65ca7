# What changed in the judge when the fleet began to edit items

The national fleet edits single items of an array, on both sides of an extraction. Its first small run had 503 violations. Two rules had never met such edits. With the first put right, the next run had one, which we traced to the second.

| Old | New | Why |
|---|---|---|
| Any conflict needs a later op that had not seen the earlier one | A `guess` or `hidden` conflict about an item is also right if the winning op lists that very item as guessed | [A guess](../spec/arrays.md#8-guesses) is a conflict if the item has a value that its author's version cannot show, even though the device had received it |
| A delete needs a conflict with the last write before it, if it had not seen that | In an array that merges by id, a write is passed over if it only removes or reorders items, or if its items were removed later. The write before it then needs the conflict | [Work](../spec/arrays.md#6-removed-items) is to add an item or write its fields. Somebody who removed an item loses nothing when its record is deleted |

The judge also gained rules for races on such arrays, which it had only counted. `TestItemsAreJudgedOnBothSidesOfAnExtraction` plants eight faults, and each is found.

## A second reading

Another model read both changes against the specification. The second is as strict as the rule that it replaced.

The first was too loose. It accepted a conflict at any guess, although a guess that cannot matter must open none, so a server that troubled users with every guess would have passed.
Now an earlier op must also have written that item in another form, unless the two ops raced. `TestAGuessIsAConflictOnlyIfTheItemHasWhatItsAuthorCannotSee` plants a conflict that the looser rule let through.
The judge still does not ask whether the value that was written in the other form is one that the guesser could not see, and it never demands a `guess` conflict.

## An addition that was rejected

That reader also made the changes below. An author's later edits still have the item in their bases and their values. The judge took the first of them for its addition, and reported the item as lost.

| Old | New | Why |
|---|---|---|
| The first applied write whose value has an item added it | Only if its base lacks the item. Otherwise the item must be absent at the end, and each change or removal of it needs a `stray` conflict | Such a change is [a stray](../spec/arrays.md#7-strays-and-moves) |
| A `stray` conflict is a needless doubt | It is right if the op's base has the item, and no earlier applied op added it | The same |
| A last writer who had seen every write gets the whole array as written | If that writer had had a write to the array rejected, the rules for items judge it instead. Where they do not apply, the old rule does | The array as written includes what was rejected. Order goes unjudged in this case, as in any race |

If the item of a stray is added later after all, the array is counted as unjudged. The fleet never retries an edit, so it does not meet that.
`TestAnItemWhoseAdditionWasRejectedIsNotLost` failed under the old rules, and plants three faults for the new ones.

A third model read these three rules. The first two are as strict. The last had a hole: if that write was the array's only applied one, neither rule judged it, and it was not counted as unjudged.
A server that lost its item, or showed the rejected one, would have passed. The rules for items now judge it. `TestTheOnlyWriteToAnArrayIsJudgedThoughItLiesOnARejectedOne` plants both faults, and the judge missed both before.

## Work that is undone twice

This change is to the judge of ordinary use, which called Ana untold in season 61001.1. She removed an item from a plain list. Ed's stale list brought it back, and she got a conflict that offered her list.
Cy's stale list took the item out again, Bo's brought it back, and Cy then kept his side. So the item was on none of Ana's screens, and her conflict was open all along. When she kept her side, the item stayed out. The product was right.

| Old | New | Why |
|---|---|---|
| An open conflict stands for a loss if she was first shown it after the work was last on show, or if it is about a delete, or has her value | Also if its lost side is that plain list, without the item that she removed or with the one that she added, and she was not shown it before that work was sent | A removal has no value to look for. A second conflict would offer the same work again |

Such a conflict is held to the same test as any other: to keep it must bring the work back. `removals.test.ts` has the story for a removal and for an addition, and both failed under the old rule.
It plants four errors, which are all found: the conflict has closed, it offers a list without her work, its `keep` does nothing, or it lacks the item only because it is older than the item.

## Work that is undone twice, and keeps out of sight

These changes are to the arrays' laws and to the judge of ordinary use. A model that did not write them has read the code of the last five, and accepts them: the second is stricter, and each of the others excuses only the case that it names. It did not check the first. [What the product got wrong](bugs/items-that-come-back.md) is told apart.

| Old | New | Why |
|---|---|---|
| In the arrays' laws, an op that brings an item back may tell only its standing removers | It may also tell each remover who was told when the item last came back | She may have dismissed that conflict because a colleague had taken the item out again |
| In those laws, a move always takes an item that is in its record | It must be a stray if a later move has asked for the item there | In season 72002.17 a move that returned from a restore undid the move back in silence, and the old law demanded that |
| An addition must lie between its neighbours, unless a reordering that its author had not been sent has met it | It need not if a reordering that is on show has reversed those very neighbours | In season 72001.11 she had been sent it, but undone by an HTTP edit that a restore then lost. No place is between the two |
| A `keep` in a deleted job may undo a change to a plain list that had raced with its side | It may also undo the same change once its author's own `keep` has repeated it | In 70009.3 and 70009.4 the second conflict offers exactly that. In a job on show the judge already allowed it |
| Such a `keep` may undo only a removal that had raced with its side | It may also undo the winner's removal of an item that the lost side has | In 70007.5 Ana keeps a remark against her own removal of its item |
| A conflict that was dismissed while the job was deleted counts if it is against the item's remover | It also counts if it is a stray of her own that has the item, whose addition was rejected | In 70008.6 she was told of her stray tick at once |

`returns.test.ts` has each of the last four, with its nearest true error.

### The second reading of those six

Another model read each change against the code. Five stand, and one was too loose. It planted a new error only for that one.

| Row | Verdict |
|---|---|
| 1, former removers | It stands. The law allows the second conflict and never demands it, so only the story in `plain_test.go` guards that. It counts a remover as told if she lost anything to that op |
| 2, a returning move | As strict: it demands a stray where it demanded the move |
| 3, reversed neighbours | It stands. While the reversal is on show, the addition may be anywhere, as with any other rival |
| 4, a repeated change | It stands, since the first change must have the same author and value, and must have raced |
| 5, the winner's removal | Too loose. The lost side of a plain list has all of its items, so a `keep` could undo in silence a removal that the winner made after the conflict. The old rule found that, and the new one did not |
| 6, a dismissed stray | It stands, since the conflict must be her own and have the item, and no addition of the item may have been applied |

The fifth now holds only for a conflict with a removal or a delete, and the last test of `returns.test.ts` has the error that it let through. The reader made that change, and nobody else has checked it.
