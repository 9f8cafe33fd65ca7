# A token with a part fetched the file of a job that was not hers

**Found by** a test of the admitted limits, by a model.

**How it showed.** Ana fetched a contract after its job had left her, and so did a user who had never held it.

**Cause.** The socket for files asked only whether the token may follow the space.

**Fix.** For a token with a part, the space's leader looks for the hash in that part, by its index, and then in the collections with `lookup`. To have the request name its record would be cheaper, but the apps of 0.4 do not. It waits for node protocol 22.

**That was not the whole fix,** and [a second](kept-reference-fetches-its-file.md) followed. A writer could still name the file in a record of her own. To refuse that, the leader must know that she has neither read the file nor sent its bytes, and an upload of bytes that a space has already sends none.

**Test.** `TestAPartGetsOnlyTheFilesOfWhatItMayRead` in `internal/edge/files`.

**Cost.** One more question to the leader for each file that such a token opens. It reads the part's records in memory. A file of a looked-up record costs a search of those collections, which its subject pays for.

**Review.** A model that had not written the fix put a file in 17 places on a real node: a field, an array, a map, an object, lists at two depths, JSON, a text, a child, `match: all`, looked-up records and both sides of a conflict.
A part got all of its own and neither a hidden one nor a colleague's, also after a restart and with a tiny `--scope-bytes`. Beside 100,000 records with `lookup`, the file of the last took 1.2 s and a held one 44 ms, on a very busy machine.
It found two things that release 0.4 did right, both about a reference that is copied offline from a job that then leaves her. [One is mended](copied-reference-never-counts-as-uploaded.md).
The other was open until the second fix: if the copy is to another space, the edit is confirmed and the file never gets there. Its bytes stay in the first space, and the app is told that the upload has failed, so the fix was kept.
To serve a device that says that it is only passing the file on would serve any that says so. The kept reference was shown too, and no small fix for it was found.
