# After two moves and a download, a device showed an older copy of a record

**How it showed.** [It had been reasoned](../one-copy.md#what-is-left), and a scripted test now shows it. A download removed the
record from the later space, and the earlier space's slow feed then brought an old copy.

**Cause.** Only a change left a note that a record had gone.

**Fix.** A download leaves one too, so the old copy is withheld until a barrier.

**Test.** "after a download has removed a record that had moved, an older copy is withheld" in
`js/client/test/consistency.test.ts`, and `TestADownloadNotesTheMovedRecordsThatItRemoves` in `client/queue_test.go`.

**Cost.** A device with several spaces reads the headers of its old records once more at the end of a download.

**Review.** If a download leaves no note of what it removed, the test of either client fails.
