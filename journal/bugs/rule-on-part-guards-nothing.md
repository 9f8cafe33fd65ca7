# A rule on deleting a part guards nothing

**How it showed.** A job's cost was extracted into `bills`, and a rule refused every delete of `bills`. It was published without a warning. A delete of a bill was then applied, and cleared the cost. A rule on creates did not stop a create either. A `valid` rule did apply.

**Cause.** Not confirmed. A delete of a part is written as an update that clears its fields, and the rules seem to see only that.

**Fix.** None yet.

**Test.** `lab/bugs/rule-on-part-guards-nothing.test.js`, which is expected to fail.

**Cost.** None.
