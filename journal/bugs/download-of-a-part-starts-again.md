# The download of a part started again under each new index

**Found** by an independent test of scopes, by a model.

**How it showed.** A node's indexes were over `--scope-bytes`, so they were often dropped and rebuilt. A first download of 1.5 MB, of jobs that nobody edited, had brought nothing after forty brief connections.

**Cause.** A new index knows no position before the last fold, so it refused the resume token.

**Fix.** The token carries a digest of the records in the pages so far. A new index works out that digest for the same range of keys as it is now. If the two agree, the device has exactly what it would be sent, and the pages go on from the present position.

To go on regardless, and then send each record with a newer cell, was rejected. It misses a record that has left the scope, a closed conflict, and a child whose parent has come or gone.

**Test.** `TestPagesGoOnUnderANewIndexUnlessRecordsHaveEnteredOrLeftThem` in `internal/shard/scope`.

**Cost.** The token is eight bytes longer, each record of a page is hashed, and the first pull under a new index reads all that the device has so far.

**Review.** An independent test of this fix, by a model, read the digest and the token, and found no way to resume over a changed record. A token of release 0.4 does not parse, so its download begins again. It showed what remains: with one of her jobs edited between connections, a user had none after 40 connections in one run, and needed 37 in another, where 10 do otherwise.

**Second fix.** The log usually reaches back beyond the last fold. If the download's mark shows that the user holds the same records at the new index's floor as when it began, the index reads from the log which of those have changed, and the download goes on as if it had never lost its index. That needs no change to any device, and also covers the rounds. See `internal/shard/scope/recall.go`.

Our first idea was to send every record that the log had touched, as a put or a drop. The drops would have told the user the ids of her colleagues' jobs.
Two more cases had to be ruled out. A child may have left and come back with its parent, so the old index left it out of the pages although the log has no step on it. And a round under the old index may have sent a record that has since gone again, so the token now says when its rounds began.

`TestDownloadsThatOutlastTheirIndexesAgreeWithAFilterOfTheWhole` plays random histories of this kind. Of 40, 15 fail without the first of those two guards, and 2 without the second.
The token is a few bytes longer, and an index reads its space's log once for such a download, while its other readers wait.

**What remains.** If records have entered or left the part before the new index's floor, only the first fix applies. The download then starts again if its pages have changed, or had all been sent.

**Review of the second fix.** An independent test, by a model, found that it [lost children](download-of-a-part-lacks-children.md) if the download went on under an older index. That is mended.

[A script](../../lab/open/scopes/download-of-a-part-starts-again-if-its-jobs-keep-leaving.mjs) shows what remains. One design, which was not tried, would find from the ledgers who held each touched record at the download's start, and check that against its mark.
