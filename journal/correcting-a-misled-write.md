# Correcting a write that a wrong lens misled

**The problem.** A write has a base and a value, both as its author's lens showed them. After an amendment the base is no longer any state of the field. The resolver took that for a rejected edit, and left out whatever it could not find, so removals were dropped. After a race it took the whole value, with figures that nobody had typed.

**The rule.** The lens that she had serves only to find what she changed. The resolver looks for the state in which a former function shows her base, takes what the present functions show there, and makes her change in that. The corrected write is then resolved as any other, so races, merges and items need no rule of their own.
If no state is found, or the two translations cannot be paired, the write is resolved as it came, and has a conflict with itself if it removes, replaces or reorders something that is not there.

| Option | Why not |
|---|---|
| Take base and value through the former `down` and the present `up` | That translates what she typed too, which must stay. It also fails for a lens that loses something, such as one that makes capitals |
| Pair her base with the present value by place, if she has missed no write | A rejected edit of hers shifts the places in the same way, and the history does not always say that there was one. A removal would then take the wrong item in silence |
| Give the former ids as aliases | That serves only items, and an unchanged field of an item would still be compared with a wrong figure |
| Only open a conflict | P10 promises the view that the right lens would have given, and every edit in the weeks of a wrong lens would need a person |

None of these was built. They were judged on the stories of the bugs.

**The note.** The right base is noted with the step, since claims are derived from the history without a search, and a later write of the same device has the uncorrected value as its base. A node of release 0.4 ignores that part of a note, and drops it at an erasure. It then derives claims from the write as it came, with the logged cell, so no value changes and no gate is needed.

**The cost.** Only a field that has been amended pays. A write to it whose base the field has held, word by word or member by member, reads no history. Any other reads the field's history, which [a backlog now does only once](bugs/a-misled-backlog-reads-its-history-for-each-edit.md). It [bypasses the shortcut](bugs/a-backlog-after-an-amendment-stalls-its-space.md).

**What we got wrong at first.** [A law](../model/resolve/corrected_law_test.go) plays each story with the right lens and with an amended one. It found that 10 of 1,000 ended otherwise with no further conflict. An earlier write that had not been corrected vouched for the next one's base, and a late write could not be matched with a state that the repair had replaced.
An independent reader then found [four wrong guesses](bugs/a-corrected-write-guesses-wrongly.md) at which item is which. The rule is now that a correction makes no guess.

**What is still guessed.** Items with no text, such as figures, are paired by place if both translations have equally many, unless [each has selected its own](bugs/a-change-is-placed-by-what-only-a-wrong-lens-showed.md). [The lenses then check each pair](bugs/an-amendment-removes-the-wrong-figure.md). They cannot if an item does not translate alone, as when it needs a second field, so such a lens that also sorted wrongly could still have the wrong figure removed.

**Review.** An independent test, by a model, played 32 pairs of a wrong lens and an edit on a real node, with the edit before the amendment and after it, on release 0.4 and on this code. Removals, additions and typed words held under a lens that only converted, only filtered or cut a text, and so did items with stored ids. It found [wrong figures removed](bugs/an-amendment-removes-the-wrong-figure.md), [a map wiped](bugs/an-amendment-wipes-a-map-that-was-shown-as-unset.md), [a wrong order kept](bugs/an-amendment-keeps-the-wrong-order.md) and [a write that gave up in silence](bugs/an-uncorrected-write-removes-a-like-figure.md). An amendment still changes the ids of computed rows, so a stored id then names no row.

**What release 0.4 has repaired wrongly** stays so, since its records count as repaired. `migrate review` lists the edits as they were written.
