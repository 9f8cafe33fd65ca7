# A form that moved an item undid a colleague's work on it

**Found by** an independent test of forms.

**How it showed.** Ana's open form dragged a check to another section. Bo's UNSAFE became ok again, and his photo was deleted.

**Cause.** An entry that arrived in a list was compared with its present values, and not with those that the form had shown.

**Fix.** The SDK remembers how the form showed each entry that it takes out, across that form's saves, and compares with that. A run of every pair of actions then showed the same mistake in the Go client, and a colleague's removal being undone there. It and the HTTP API now take a moved entry from the view or the base of the list that it leaves.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js).

**Cost.** None.
