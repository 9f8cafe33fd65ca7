# An erased photo was still served from a store that another cluster had adopted

**Found by** an independent test of the latest fixes.

**How it showed.** The erasure failed with 501 and said that it was in force, but the photo could still be downloaded.

**Cause.** [A note that cannot be written had become an error](node-with-a-foreign-store-confirms-what-it-has-not-noted.md), and that ended the work before the file was marked as erased.

**Fix.** The file is marked all the same.

**Test.** [owner_test.go](../../internal/edge/files/owner_test.go).

**Cost.** None.
