# The test of a warm deputy killed the leader between two folds

**Who found it.** A run of CI, and then a review of the tests, by a model, which traced it.

**How it showed.** `TestADeputyTakesOverWithoutUnpackingAPage` found one page unpacked, about one time in 25 on a busy machine. With twelve copies on three cores, 15 of 144 runs failed.

**The cause.** The test took a scratch file that is not empty to mean that the deputy had the final page. But a fold can take only some of the 200 edits, and a second then replaces that page. A deputy that has yet to read the second rightly misses once.
An earlier guess, that the file held only a tail, was wrong: all 15 failures had the partial page.

**The fix** is to the test, whose limit is still no miss at all. A first one waited until the file was large enough for every record, which is one more count that stands in for a state.
It now calls `localtest.Quiesce`, which asks each node what folds, repairs, releases and warming it has yet to do, between two looks at the replicas' logs. A gauge would have needed no new route, but each scrape would then have read every space's header.
