# A form that showed a refused write conflicts with a value that its author had seen

**How it showed.** In the promise check's main run with faulty hardware, with seed 8652, the server listed a conflict between a job's first note and a form's. The device had read that note, and replaced it in an edit
that a rule refused. The form was saved nearly four seconds before that verdict. No value was lost. The test gives the same conflict, and that they have one cause is inferred.

**Cause.** By reading, the log can tell of a refusal before the verdict does. The edit then no longer shows, and is not yet among the rejected ones, where [the earlier fix](form-on-a-rejected-write-conflicts.md) looks for the value that the form showed.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/form-on-a-rejected-write-blames-a-colleague.test.js`, which is expected to fail.

**Cost.** None.
