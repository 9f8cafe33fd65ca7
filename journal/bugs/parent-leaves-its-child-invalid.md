# A change to a parent left its child invalid

**Found by** reading the code, and then by its test.

**How it showed.** A rule said `valid: hours <= parent.most`. A job's `most` was lowered from 100 to 1, and its visit of 50 hours stayed.

**Cause.** The judge tested only the records that an edit wrote, and could not list a record's children.

**Fix.** After an edit's last op, the judge tests the children of each record in which a field that such a rule reads has changed, or which has been created. At first the SDK's copy of the judge was overlooked. To test them op by op would refuse an edit that lowers the limit and then the hours.

**Test.** [rules-that-read-a-parent.test.js](../../lab/bugs/rules-that-read-a-parent.test.js), and a story in [rules.yaml](../../spec/vectors/rules.yaml).

**Cost.** A change to such a field reads all of the record's children. That was not measured.
