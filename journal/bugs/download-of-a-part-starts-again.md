# The download of a part started again under each new index

**Found** by an independent test of scopes, by a model.

**How it showed.** A node's indexes were over `--scope-bytes`, so they were often dropped and rebuilt. A first download of 1.5 MB, of jobs that nobody edited, had brought nothing after forty brief connections.

**Cause.** A new index knows no position before the last fold, so it refused the resume token.

**Fix.** The token carries a digest of the records in the pages so far. A new index works out that digest for the same range of keys as it is now. If the two agree, the device has exactly what it would be sent, and the pages go on from the present position.

To go on regardless, and then send each record with a newer cell, was rejected. It misses a record that has left the scope, a closed conflict, and a child whose parent has come or gone.

**Test.** `TestPagesGoOnUnderANewIndexUnlessTheirRecordsHaveChanged` in `internal/shard/scope`.

**Cost.** The token is eight bytes longer, each record of a page is hashed, and the first pull under a new index reads all that the device has so far.

**What remains.** The download still starts again if one of those records has changed, or if its pages had all been sent and its rounds had not. To mend that, a device would have to be able to replace single pages.

**Review.** An independent test of this fix, by a model, read the digest and the token, and found no way to resume over a changed record. A token of release 0.4 does not parse, so its download begins again. It showed what remains: with one of her jobs edited between connections, a user had none after 40 connections in one run, and needed 37 in another, where 10 do otherwise.
