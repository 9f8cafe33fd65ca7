# A Go download never finished on brief connections

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** Over a link that broke after every 500 KB, a photo of 2 MB never arrived.

**Cause.** A download gave up within a millisecond of a break, once each node had refused it, and kept nothing.

**Fix.** One that has had bytes goes on trying until a minute after the last. Its bytes are still lost if the link stays down for longer, or if the app ends.

**Test.** `TestADownloadOutlastsTheBreaksOfItsLink` in `client/files_test.go`.

**Cost.** A device that goes offline during a download takes up to a minute to say so, unless its context ends.
