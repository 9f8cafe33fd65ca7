# The next user of a tablet got the last user's jobs

**Found by** an independent test of scopes, by a model.

**How it showed.** Ana's download was cut off, and Bo signed in and synced. He had 129 of her jobs, and lacked 129 of his own, for good.

**Cause.** A resume token was accepted if the present token's records were the same at the download's start. That says nothing of what the download had staged since.

**Fix.** The token has a digest of the subject, the labels, the hidden slots and the catalog's last entry that can change who reads a record. Under any other the download starts again. That mends the clients of 0.4 too.

**Test.** `TestADownloadIsNotResumedForAnotherUser` in `internal/shard/scope`.

**Cost.** An unfinished download of a part starts again when its leader changes between 0.4 and 0.5.
