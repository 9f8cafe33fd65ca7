# One check after every write

**The problem.** P4 says that a write destroys nothing that its version cannot see, or else has a conflict. Release 0.4 checked that in three places: for members of a value that is written whole, for items within one family, and for entries of a list. Each check had a condition that left the other cases to another, and an independent test found five ways between them.

**The rule.** After any write, `step.reportDestroyed` folds the field before and after it. For each form that shares no items with the writer's, it works out what her version's own slots imply. A value that was there, was not implied, and has gone with its object is a conflict. So is the source of an untranslated value, if she wrote more than one value in its place and no lens has kept it.
The loser is found in the history, and not among the claims, since a map has only its last writer's.

| Option | Why not |
|---|---|
| Any hidden value that differs after the write | To change 1.25 m to 1.3 m changes 125 cm, which is merely translated anew. So a value counts only if its item or member has gone, or if the writer's form implies nothing for it |
| Follow items by their hidden ids alone | A `convert` derives ids from content, so every edited item would look removed. The items are matched first, and a value that is found again elsewhere in the array is not lost |
| Compare figures exactly | A figure can differ in its last bits after a round trip, and to remove its item would then be a conflict. Figures are compared to 13 digits |
| Replace the check within a family of items too | Its conflicts name one item, and bring it back from the book with its place. It also works on packed items, which most writes to arrays have. So that check stays, and the new one leaves its forms alone |
| Change values instead, so that nothing is lost | Where a lens can keep a value, it does already. What is left is a removal that its author meant, or a lens that cannot keep the value |

Our first form of the check asked for the family of every pair of slots, and the test of a long chain of versions found that cubic. It also gave an import a conflict with an earlier import whose untranslatable text it replaced, which the law of imports refused.

The check adds conflicts only. It changes no cell and no claim, so steps that release 0.4 has logged are followed as before, and it needs no gate.

**Why the laws missed these.** No test of the resolver had a `convert` with `was`, and those of hidden values added only texts. The stories are now vectors, but the random laws still lack such schemas.

**What release 0.4 has destroyed** is not found again. The values are in each record's history until that expires.
