# `restore --since` sent the admin's token to a bucket

**Found by** an independent test of the operator's tools.

**How it showed.** The old file store was a bucket. Its URL was sent the token, and the restore failed with 404.

**Cause.** Every URL was taken for a cluster's.

**Fix.** A URL with a path is a cluster's only if it answers `/healthz`, which is asked with no token. Otherwise it is read as a file store or a continuous backup.

**Test.** `TestARestoreReadsAFileStoreInABucketAndSendsItNoToken` in [sources_test.go](../../internal/ops/backup/sources_test.go).

**Cost.** None.
