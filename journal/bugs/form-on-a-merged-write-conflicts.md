# A form conflicted with its author's edit that had been merged

**How it showed.** Ana added an hour and wrote a note, offline. After a relaunch she opened a form. Her hour was then merged with a
colleague's. She saved the form with new hours and a new note, and the note conflicted with her first. The promise check found it (P12, story D22).

**Cause.** The merged hours were not those that the form had shown, so the form counted her own edit as unseen, note and all.

**Fix.** When the device's own write has been merged, the form counts the write that it was merged with as unseen, as it already did
for a pending one. A write that is merged through a lens keeps its value, and counts as shown if that is the form's.

**Test.** "a form does not conflict with its author's edit that has been merged", and "… through a lens", in `js/client/test/forms.test.ts`.

**Cost.** None.

**Review.** Each half of the fix was taken out in turn, and a test fails for each.
