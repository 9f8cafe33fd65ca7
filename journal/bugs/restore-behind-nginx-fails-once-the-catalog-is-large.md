# A restore behind nginx failed once the catalog was large

**Found by** an independent test of the operator's tools.

**How it showed.** With a catalog of 1.1 MB, the last step got 413, and the cluster stayed closed.

**Cause.** That step sent the catalog and the revocations in one request.

**Fix.** It is sent in pieces, as a shard is.

**Test.** `TestARestoreSendsLongListsInPieces` in [sources_test.go](../../internal/ops/backup/sources_test.go).

**Cost.** None.
