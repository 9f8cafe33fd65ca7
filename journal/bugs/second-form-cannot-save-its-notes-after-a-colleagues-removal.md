# A second form could not save its notes after a colleague's removal

**Found by** an independent test of the later fixes.

**How it showed.** Two forms were open on one job. The first added a step, and Bo removed another. The second changed only the notes, and its save threw `record_deleted`.

**Cause.** By reading, the error came from building the ops that the save withholds, and it failed the whole save.

**Fix.** [Those ops are built against what the first save had left](retry-of-a-withheld-save-destroys-a-colleagues-work.md).

**Test.** "the retry of that part takes back only the form's own change" in `lab/bugs/open-forms.test.js`.
