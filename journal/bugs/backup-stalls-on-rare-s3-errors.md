# One failed upload in a hundred stopped all restore points

**Found by** an independent test of backups against a faulty bucket.

**How it showed.** None of five rounds added a point.

**Cause.** The body of an upload could not seek, so the library never sent it again. Other requests had the two tries that suit a node, and a download that broke off had one.

**Fix.** Uploads can seek, an archive's requests get ten tries, and a broken download starts again.

**Test.** `TestEveryRoundAndRestoreOutlastsABucketsBriefFaults` in `internal/ops/backup`, against a mock. It failed without the fix. No real service was tried.

**Cost.** None.
