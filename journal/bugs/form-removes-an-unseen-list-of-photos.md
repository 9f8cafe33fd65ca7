# An open form removes an item with a list that its version lacks, and nobody is told

**Found by** an independent test of the last fixes to forms.

**How it showed.** A colleague's new entry synced behind the form. Release 0.2 does the same. [The fix for open forms](open-form-removes-an-unseen-photo.md) had cured it, and [the fix for its needless conflicts](fresh-form-conflicts-with-a-value-sent-back.md) brought it back.

**Cause.** By the code, `hasHiddenNews` walks only the lists of the app's own version.

**Fix.** **It is still open.** No fix has been tried.

**Test.** `lab/bugs/forms-that-are-dated-too-late.test.js` is expected to fail.

**Cost.** None.
