# A backup succeeded with none of its files

**How it showed.** While the store's volume was not mounted, a backup exited with 0, and said that three confirmed photos had not finished uploading.

**Cause.** A file's row did not say that its bytes had ever been stored, so a lost file looked like an unfinished upload.

**Fix.** The row is marked before the uploader is told that the file is stored. If the store lacks a marked file, and the space still has that row,
the backup names it as lost. A backup that lacks a lost or damaged file is written, and the command exits with 1.

**Test.** `TestABackupTellsALostFileFromAnUnfinishedUpload` in `internal/ops/backup/files_test.go`, and `backup_files.txtar` in
`internal/ops/cli/testdata`.

**Cost.** Each upload and each copy takes one more command in the shard's log. The row has one more field; a row from before has no mark.

**Review.** `backup_files.txtar` was seen to fail when no row is marked as stored. Two other ways to a bad backup that exits with 0 were found:
[backup-misses-a-file-between-spaces](backup-misses-a-file-between-spaces.md) and [two-backups-spoil-each-other](two-backups-spoil-each-other.md).
