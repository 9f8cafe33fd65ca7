# A record that is given to a parent which has moved is left with neither

**How it showed.** Readings refer to jobs, with `on_delete: cascade`. Ana, offline, gave a reading to another job, which had moved meanwhile. The edit was applied in the old space, where it names a job that is not there, so neither job has the reading. The reverse is as quiet: a reading that has moved, and is given to a job that stayed, is in the new space and names nothing there. With a collection that was extracted from a list, both edits are rejected and kept.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/relinked-to-moved-record.test.js`, which is expected to fail.

**Cost.** None.
