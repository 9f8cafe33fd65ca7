# A form's addition is dropped if that form has saved anything before

**How it showed.** In the review of [the fix for a form that is saved again](form-saved-again-doubles-its-item.md). A form saved some notes. A colleague then added a tag, and the user added the same one in that form. The colleague's unseen removal took it away with no conflict, [as it once always had](forms-addition-is-dropped.md).

**Cause.** The SDK remembered only that something had been saved from the shown record.

**Fix.** It remembers the value that was last saved in each field, and leaves out only a repeat of that.

**Test.** "a form's addition counts, though it has saved another field before a colleague added the same" in `js/client/test/forms.test.ts`.

**Cost.** Those values stay in memory for as long as the app keeps the shown record.

**Review.** We ran 11 stories on a real node, before and after, each for a set, a text and an extracted array with no key. Sets and texts did not differ. In the array, [a further save from the same shown record can now double an item](forms-second-value-doubles-its-item.md).
The fix stays, since the old bug lost an addition, and most such saves doubled the item already.
