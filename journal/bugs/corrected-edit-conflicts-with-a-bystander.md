# The correction of a refused value conflicts with an unrelated change

**How it showed.** In a random run with a rule. Ana, offline, entered a quantity of 500, which the rule refuses, and corrected it to 5. Bo changed another line of the same extracted array. Both changes stood, but Bo was told that his had lost.
The same happens if he adds a line, writes another part of a split, or adds a member behind a `wrap`. It did not happen to a text, a set or a sum.

**Cause.** The base of her second write holds the refused value. `isAdrift` in `model/lens/rebase.go` allows for that only if the write has missed nobody else's. Otherwise the merge compares the record's 1 with the base's 500, and takes that for a change by Bo.

**Fix.** None yet for a part of a split, or a member behind a `wrap`. An extracted array is fixed: its [notes](loser-of-an-item-is-not-told.md) show that Bo changed something else, so he is not named.
That needs no lens, since every version names an item alike. Which parts a whole value has changed takes a lens to tell, and Bo's cell keeps no base from which to work that out later.

**Test.** `TestTheCorrectionOfARejectedValueConflictsOnlyWithAChangeToThatValue` in `model/lens` covers the array. `lab/bugs/corrected-edit-conflicts-with-a-bystander.test.js` has the split, and is expected to fail.

**Cost.** If the array's key is amended later, such a correction has no hidden conflict that could come to light.

**Review.** For arrays only. In 1,500 random cases, one or two values were rejected while up to four colleagues on either version changed that field, another field or another item, or added one.
The correction was a new value or the original one. The last colleague to change that field was always told, and no bystander ever was.
