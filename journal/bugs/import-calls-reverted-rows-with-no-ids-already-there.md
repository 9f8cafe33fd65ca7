# An import called reverted rows with no ids "already there"

**Found by** an independent test of the back office.

**How it showed.** A file was imported, reverted and imported again. The space stayed empty, with exit 0.

**Cause.** A row with a made id was never compared with its record.

**Fix.** Its record is looked for like any other.

**Test.** `TestARowWithNoIDIsBadIfARevertHasDeletedItsRecord` in `internal/ops/cli/import_upsert_test.go`.

**Cost.** A second import of a file with no ids reads the collection too.
