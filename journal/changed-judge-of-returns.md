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
