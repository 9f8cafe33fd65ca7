# A second process on a data directory deleted files of the first

**How it showed.** By reading, and then in a test. It was refused, but only after it had removed the store's `OPTIONS` file. At a bad moment it could also have removed the seal of a new MANIFEST, or taken the store for damaged.

**Cause.** The check of the MANIFEST ran before the store was locked.

**Fix.** It takes the lock first.

**Test.** `TestAStoreThatIsInUseIsLeftAlone` in `internal/replication/integrity/manifest_test.go`.

**Cost.** None.

**Review.** The test fails without the lock.
