# Half a second of 404s deleted every earlier restore point

**Found by** an independent test of backups against a faulty bucket.

**How it showed.** A gateway answered a plain 404 while a restarted follower read its points. After its next round, six sound points were gone.

**Cause.** The library reports any 404 as a missing key. The follower remembered that for good, and removed every point that it did not know to be sound.

**Fix.** Each link is broken. A 404 without S3's error document is a failure that is tried again, for the nodes' file store too, and a HEAD's 404 is confirmed with a GET. Telling the two apart by headers was considered and dropped, since services differ in them. A point that seems damaged is read again in each round, and keeps its objects until its neighbours show that it has expired.

**Test.** `TestEveryRoundAndRestoreOutlastsABucketsBriefFaults` in `internal/ops/backup`, against a mock. It failed without the fix. No real service was tried. `TestPointsThatCannotBeReadForAWhileAreKeptWithTheirObjects` covers the pruning.

**Cost.** Learning that an object is missing takes two requests.
