# A follower never added a point in a bucket with Object Lock

**Found by** an independent test of backups against a faulty bucket.

**How it showed.** Every upload was refused with 400.

**Cause.** Such a bucket wants `Content-MD5` or a checksum header, and `Put` sent neither.

**Fix.** It sends `Content-MD5` for any body that it can read twice, which all of a backup's are.

**Test.** `TestEveryRoundAndRestoreOutlastsABucketsBriefFaults` in `internal/ops/backup`, against a mock. It failed without the fix. No real service was tried.

**Cost.** Each such upload is hashed once more.
