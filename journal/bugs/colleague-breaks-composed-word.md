# A colleague's change broke a word that was being composed

**How it showed.** The record held "にほん日本" where the user had typed "日本".

**Cause.** React set the input's text during the composition, which ended it and left the provisional letters.

**Fix.** During a composition, a record that the tab updates is shown as the tab left it, and its edits say that they had not seen
anything later. So they merge with the colleague's as offline edits do. `ShapeshiftProvider` does this through a new call,
`db.steady()`.

**Test.** "a word that is being composed is not disturbed…" in `js/react/test/typing.test.tsx`.

**Cost.** A colleague's change to that record shows only when the word is done.

**Review.** If the record is not held steady, the test sees the colleague's text in the middle of the composition.
