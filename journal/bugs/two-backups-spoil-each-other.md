# Two backups to one directory both succeeded, and left a damaged one

**How it showed.** A second backup began while the first was running. Both exited with 0, and `restore --check` found that a part did not match the
manifest.

**Cause.** Only a manifest, which is written last, kept another backup out.

**Fix.** A backup locks its directory, and a second is refused.

**Test.** `TestASecondBackupToOneDirectoryIsRefused` in `internal/ops/backup/files_test.go`.

**Cost.** None. A file system without locks is as before, and so may be one that two machines share.

**Review.** The test fails if the lock is shared. Nothing else was tried.
