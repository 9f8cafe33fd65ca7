# A late edit is forbidden although its record has come back

**How it showed.** A tag moved to another space and back. Ana, offline all the while, created a record that refers to that tag and to a folder which had never moved, both with `on_delete: cascade`. Her edit was rejected as `forbidden`, although both records were in her own space.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/returned-record-forbids-child.test.js`, which is expected to fail.

**Cost.** None.
