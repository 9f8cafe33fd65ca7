# A backup passed its check and could not be restored

**How it showed.** One file in the store was cut short, and the backup began with the last one's files linked in. It succeeded, and so did `restore
--check`. The restore then failed on that file each time.

**Cause.** The backup kept its sound copy, but listed it with the size of the store's damaged one.

**Fix.** The list has the size of the copy that was kept, and a restore sends each file's real size, so older backups can be restored too. A damaged
file of which another space or the linked backup has a sound copy is kept, with a warning. A backup no longer relies on `Content-Length`, and
`--check` compiles the catalog as a restore does.

**Test.** `TestASoundCopyStandsInForADamagedFile` in `internal/ops/backup/files_test.go`.

**Cost.** None.

**Review.** The test fails if the sizes are not compared, and also if no sound copy is put in a damaged file's place. The original case passes.
