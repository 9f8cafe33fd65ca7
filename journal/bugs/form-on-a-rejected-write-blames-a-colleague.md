# A form that showed a refused write conflicts with a value that its author had seen

**How it showed.** In the promise check's main run with faulty hardware, with seed 8652, the server listed a conflict between a job's first note and a form's. The device had read that note, and replaced it in an edit
that a rule refused. The form was saved nearly four seconds before that verdict. No value was lost. The test gives the same conflict, and that they have one cause is inferred.

**Cause.** The log can tell of a refusal before the verdict does. The edit then no longer shows, and is not yet among the rejected ones, where [the earlier fix](form-on-a-rejected-write-conflicts.md) looks for the value that the form showed.

**Fix.** The form also looks among the queued edits that have left the screen without a verdict. Those are the ones that the log or a download has told of, and the ones that have been set aside, which had the same fault.

**Test.** "a form whose value was … does not conflict with … before that" in `js/client/test/forms.test.ts`.

**Cost.** A form whose field has changed under it reads the queue when it is saved. An edit that is set aside and then dismissed leaves no trace, so a form that showed it still has the needless conflict.

**Review.** The three tests fail without the fix. We looked by reading for a write that the form would now wrongly excuse, as when the edit without a verdict was in fact applied. It excuses only a write that this edit had seen, or one of the device's own that came before it, so we found none. We played no new stories.
