# A new form had a conflict with a change that had been undone

**Found by** an independent test of the fixes to saves.

**How it showed.** Bo set a job to done, and back to open. Ana synced, opened a form and changed that field, and had a conflict. Sets, texts, lists and arrays did the same.

**Cause.** It is that of [the conflict with a value that was only sent back](fresh-form-conflicts-with-a-value-sent-back.md): the form was dated too early.

**Fix.** The SDK has that same fix. A Go save with only a base was left as it was.

**Test.** "a form has no conflict with changes that left all as it was before it opened" in `lab/bugs/open-forms.test.js`.
