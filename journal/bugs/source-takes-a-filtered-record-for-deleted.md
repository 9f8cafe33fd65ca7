# The delete of a row leaves its record on old tablets if the source's version filters that out

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** The source's version hid cancelled jobs. The database cancelled one, and later deleted its row. Tablets of an older version kept the job for good, and nothing was listed.

**The cause.** The cluster rejects the delete of a record that the version does not show, as `record_missing`. The source took that for a record which had gone already.

**The fix.** `isAlreadyGone` in `internal/ops/source/settle.go` now reads the record. If a filter hides it, the delete is kept and listed, and its line ends once somebody has deleted the record at a version that shows it.
The source could have sent the delete at an older version itself. But that may be retired, and on the other side of a partition the record may be another collection's.

**The test** is `TestADeleteOfARecordThatAFilterHidesIsListed`.

**The cost** is one read for each delete that is rejected as missing. An operator must still delete the record.
