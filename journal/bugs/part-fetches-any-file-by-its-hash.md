# A token with a part fetched the file of a job that was not hers

**Found by** a test of the admitted limits, by a model.

**How it showed.** Ana fetched a contract after its job had left her, and so did a user who had never held it.

**Cause.** The socket for files asked only whether the token may follow the space.

**Fix.** For a token with a part, the space's leader looks for the hash in that part, by its index, and then in the collections with `lookup`. To have the request name its record would be cheaper, but the apps of 0.4 do not. It waits for node protocol 22.

**This is not the whole fix.** A writer can still name the file in a record of her own. To refuse that, the leader must know that she has neither read the file nor sent its bytes, and an upload of bytes that a space has already sends none.

**Test.** `TestAPartGetsOnlyTheFilesOfWhatItMayRead` in `internal/edge/files`.

**Cost.** One more question to the leader for each file that such a token opens. It reads the part's records in memory. A file of a looked-up record costs a search of those collections, which its subject pays for.
