# A form's second save brought back a member that a colleague had removed

**Found by** an independent test of what the documents admit.

**How it showed.** Ana added Cy to a set and saved. Bo removed Cy. Ana saved again with the same `shown`, and Cy was back with no conflict.

**Cause.** The second save repeats the addition, and additions merge.

**Fix.** A save that changes a set or a merged text again from the same object is a whole copy, so this is a conflict, as it is for plain fields and sums. To skip the repeat would lose it if the first save had been rejected.

**Test.** [open-forms.test.js](../../lab/bugs/open-forms.test.js).

**Cost.** None for an app that passes its saved values, as the guide says.
