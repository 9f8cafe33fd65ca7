# An open form removes an item with a list that its version lacks, and nobody is told

**Found by** an independent test of the last fixes to forms.

**How it showed.** A colleague's new entry synced behind the form. Release 0.2 does the same. [The fix for open forms](open-form-removes-an-unseen-photo.md) had cured it, and [the fix for its needless conflicts](fresh-form-conflicts-with-a-value-sent-back.md) brought it back.

**Cause.** By the code, `hasHiddenNews` walks only the lists of the app's own version.

**Fix.** A removal [looks at the records that any version puts below its entry](../dating-a-form.md), when it is saved.

**Test.** [dating-forms.test.js](../../lab/bugs/dating-forms.test.js), and [hidden_values_test.go](../../client/hidden_values_test.go) for the Go client.

**Cost.** See [the design](../dating-a-form.md#what-it-costs).
