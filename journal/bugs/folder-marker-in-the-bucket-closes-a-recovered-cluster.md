# A folder's marker in the bucket closed a recovered cluster

**Found by** an independent test of the operator's tools.

**How it showed.** The store had been copied to a bucket with an empty object for each folder. After `cluster abandon` every user got 503, and the log named a note that did not exist.

**Cause.** The marker was listed as an object of its own folder.

**Fix.** Listings leave markers out.

**Test.** `TestARestoreReadsAFileStoreInABucketAndSendsItNoToken` in [sources_test.go](../../internal/ops/backup/sources_test.go).

**Cost.** None.
