# Hundreds of unsent photos stalled a Go device

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** With 800 unsent photos of 2 KB, a device sent about 350 in 40 s over loopback, and took over 100 ms to add one more.

**Cause.** Each trimming of the cache parsed the reference of every upload once for every file, under the client's lock.

**Fix.** It collects the unsent hashes once. On a busy machine all 800 then went in 4 s.

**Test.** `TestTheCacheIsTrimmedWithOneLookAtEachUpload` in `client/uploads_test.go`, which the old code cannot finish. Its first form counted allocations, and passed on the old code too.

**Cost.** None.
