# A saved form conflicted with its author's own earlier edit

**How it showed.** A form showed Ana's pending note. A colleague changed another field, she synced and saved, and her new note
conflicted with her old one.

**Cause.** The form said that she had seen the log only up to the colleague's write. Her own edit lay after that, and had left the
queue, so nothing named it.

**Fix.** Such an edit also names the device's own later writes that it replaces, unless the form had not shown them.

**Test.** "a form does not conflict with the edit of an earlier launch that it showed" in `js/client/test/forms.test.ts`.

**Cost.** None.

**Review.** If the edit does not name its device's later writes, the test finds the conflict with "First".
