# What changed in the judge when the fleet began to edit items

The national fleet edits single items of an array, on both sides of an extraction. Its first small run had 503 violations. Two rules had never met such edits. With the first put right, the next run had one, which we traced to the second.

| Old | New | Why |
|---|---|---|
| Any conflict needs a later op that had not seen the earlier one | A `guess` or `hidden` conflict about an item is also right if the winning op lists that very item as guessed | [A guess](../spec/arrays.md#8-guesses) is a conflict if the item has a value that its author's version cannot show, even though the device had received it |
| A delete needs a conflict with the last write before it, if it had not seen that | In an array that merges by id, a write is passed over if it only removes or reorders items, or if its items were removed later. The write before it then needs the conflict | [Work](../spec/arrays.md#6-removed-items) is to add an item or write its fields. Somebody who removed an item loses nothing when its record is deleted |

The judge also gained rules for races on such arrays, which it had only counted. `TestItemsAreJudgedOnBothSidesOfAnExtraction` plants eight faults, and each is found.

These rules do not allow for an addition that was rejected. Its author's next edit to that item is a stray, which they report as a lost item. Such a run has failed already, since the fleet's edits to items are all valid.
