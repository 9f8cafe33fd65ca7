# The correction of a refused value conflicts with an unrelated change

**How it showed.** In a random run with a rule. Ana, offline, entered a quantity of 500, which the rule refuses, and corrected it to 5. Bo changed another line of the same extracted array. Both changes stood, but Bo was told that his had lost.
The same happens if he adds a line, writes another part of a split, or adds a member behind a `wrap`. It did not happen to a text, a set or a sum.

**Cause.** This is inferred from the code. The base of her second write holds the refused value. `isAdrift` in `model/lens/rebase.go` allows for that only if the write has missed nobody else's. Otherwise the merge compares the record's 1 with the base's 500, and takes that for a change by Bo.

**Fix.** None yet. A piece that no unseen write has changed should not clash.

**Test.** `lab/bugs/corrected-edit-conflicts-with-a-bystander.test.js` is expected to fail.

**Cost.** None.
