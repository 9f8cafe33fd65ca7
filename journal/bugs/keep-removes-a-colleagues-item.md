# To settle a conflict over one item removes others

**How it showed.** In random runs that called `keep` on conflicts over an extracted array. Two old apps changed one line's quantity, while a new app added two lines. `keep("won")` then removed one of those lines, and nobody was told.
`keep("lost")` can do so too. In one run it put the whole array back as its loser had written it, which removed two lines and undid four changes by others.

**Cause.** This is inferred from the code. `keeping` in `js/client/src/lens/keep.ts` finds what was fought over by comparing whole arrays. If the winner has no base, every difference between the two sides counts, even an item that a third person has added. `addBase` in `model/lens/conflict.go` gives a base only to a write's last two conflicts.
The case with `keep("won")` has not been traced.

**Fix.** None yet. A conflict over items should say which items and fields clashed, so that `keep` can change only those.

**Test.** In `lab/bugs/settling-a-conflict-over-items.test.js`, the first two tests are expected to fail.

**Cost.** None.
