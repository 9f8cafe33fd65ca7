# Two readers of one photo broke each other in the Go client

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** Two goroutines opened a photo that had yet to be downloaded, and about one read in seven failed as damaged.

**Cause.** A reader was bound to one copy, which the second download deleted. Trimming the cache could delete it too.

**Fix.** A reader finds the present copy by its hash at each read, and the cache keeps a file that is open unless the storage is full. Two downloads still do
not share a request.

**Test.** `TestAReaderOutlastsAnotherCopyOfItsFileAndAFullCache` in `client/uploads_test.go`.

**Cost.** A reader that is never closed keeps its file in the cache until the app ends.
