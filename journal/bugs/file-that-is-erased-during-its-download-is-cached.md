# The Go client cached a photo that was erased while it was downloading

**Who found it.** An independent test of the clients and connectors, by a model. Release 0.4 has it too.

**How it showed.** The device heard of an erasure while the photo was on its way. The download ended, and the photo stayed on the device, and opened, for good.

**Cause.** An erasure took only the files that the device had by then.

**Fix.** It also marks the downloads of that file that are under way. Such a download keeps nothing, not even its start, and has the storage scrubbed again. `OpenFile` then asks the server once more, and returns its refusal.

**Test.** `TestAFileThatIsErasedDuringItsDownloadIsNotKept` in [files_test.go](../../client/files_test.go).

**Cost.** None.

**Review.** Another model read the fix and its tests, and found no fault. It did not play the fix on a real node.
