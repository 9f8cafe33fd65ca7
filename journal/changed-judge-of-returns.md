# The judge's reason for a conflict about an item that came back

**Old rule.** A conflict needs a winner whose cursor had not reached the loser's edit.

**Why it was wrong.** Ana adds an item to a plain list, and Bo removes it. Cy, who still has it, adds another, which brings Ana's back.
Di has read Bo's removal but not Cy's edit, and adds a third. Ana's item is on the list before Di's edit, and is gone after it. Di did not
have it on show and never chose to remove it, although her cursor is past Ana's edit. [Section 9 of the specification](../spec/arrays.md#9-lists-that-merge-and-plain-lists)
says that Ana is told, and the server tells her. The judge called that a violation of P12.

**New rule.** A `hidden` conflict about an item also has a reason if all of these hold. Every other conflict is judged as before.

- The list is plain, and the winner changed its ids.
- Neither the winner's base nor its value has the item, and the loser's value has it.
- An edit between the two, which the winner had not seen, listed the item.

`TestWorkIsLostUnseenOnlyIfItsItemHadComeBackUnseen` has the story, and requires a violation if the same conflict is planted without Cy's edit.
Four runs of the clinic with few records and 1,500 edits a second gave 46 violations, all of them `hidden` conflicts about an item of one plain list.
Two such runs under the new rule had none, in 22,935 conflicts.

The adder is told even if colleagues have since replaced all the item's values, because to add an item is work.

## Second reading

The reader had written neither rule.

| Rule | Right, and as strict? | What was tightened |
|---|---|---|
| An item came back unseen | Right, but too loose. Any unseen edit that listed the item was enough, so a planted conflict passed although Ed had removed the item again before Di's edit | The unseen edit must be the last between the two to change the list's ids. The test has Ed's case. Six runs of the clinic then had no violation in 59,254 conflicts, and used the rule 12 times |
| `takeOver` in `lab/judge/step.go`: if a text is one member of a set, its words pass to whoever knowingly writes them again | Both. A member is replaced whole, and a third writer who removes the word unseen still needs a conflict | The rule is unchanged. But the judge's tests passed with its condition about sets taken out, so a new one requires that a word of a merging text stays with its author |

## The same for a removal

`TestAnUnknownSchemaTwice` failed once more with the same message, which named only the two edits. It now describes the conflict and both ops.
Twenty runs of the clinic at 1,000 or 1,500 edits a second then had 74 violations. All that were printed were `overwrite` conflicts about an item whose loser had removed it.
The failed run kept no history, so that it had this cause too is only inferred.

Ana removes an item, and Bo's list brings it back. Cy, who had seen it go, takes it out again with his list. Di has read Bo's edit but not Cy's, and her list brings the item back once more.
The list was as Ana wanted it until Di's edit, and Di never chose to change that. [The specification](../spec/arrays.md) says that Ana is told, [for good reason](bugs/items-that-come-back.md), and the server tells her.

This is the mirror of the first story, so one rule now covers both. An `overwrite` conflict about an item of a plain list has a reason if all of these hold:

- The loser had the item on show, and removed it.
- The winner changed the list's ids, and both its base and its value have the item.
- The last edit between the two to change the ids lacks the item, and the winner had not seen that edit.

`TestARemovalIsLostUnseenOnlyIfItsItemHadGoneAgainUnseen` has the story. It requires a violation if the conflict is planted where Cy made no edit, where Ed's list had brought the item back first, or where Ana never had the item on show.
With this rule, 89 heavy runs of the clinic, the merging storm and the national fleet had no violation in 935,809 edits.
