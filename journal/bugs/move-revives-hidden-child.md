# A deleted patient's readings come back when their facility moves

**How it showed.** A reading refers to a patient and to a clinic, both with `on_delete: cascade`. The patient was deleted, which hid the reading. The clinic then moved to another space, and the reading was live there.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/move-revives-hidden-child.test.js`, which is expected to fail.

**Cost.** None.
