# An erased record returns if only an older backup is left

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** A record was erased after a backup, in a cluster with no file store. It could be read after the restore.

**Cause.** No copy of the erasure survives.

**Fix.** There is none yet.

**Test.** It is in [known_test.go](../../internal/ops/backup/known_test.go), and is expected to fail.

**Cost.** None so far.
