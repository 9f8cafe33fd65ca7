# The Go client never uploaded a file that was attached again

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** A file was attached, cleared, deleted by the server as unused, and attached to another job. `SyncOnce` said that it was done, and the server
answered 404 for good.

**Cause.** `queueUploads` made no upload if the cached copy had ever been in that space. Nothing tells a device that the server has deleted a file.

**Fix.** Every file that an edit names is offered to the server, which answers at once if it has the bytes. The one exception is a cached file that the record
names already and that the user has not added again. To offer those too would list every earlier photo of an array as unsent at each save.

**Test.** `TestAFileThatIsAttachedAgainIsOfferedAgain` and the next one, in `client/uploads_test.go`.

**Cost.** One small exchange for each file that is attached again.
