# A writer could erase a colleague's photo whose edit had yet to arrive

**How it showed.** Tom's photo was uploaded before the edit that named it. Mallory, who knew its hash, named it in an edit to an erased record, and its bytes were deleted.

**Cause.** The space could not tell that from a late edit's own file.

**Fix.** A file's row lists the subjects that have offered it. Late edits erase the file only once each of those has named it in one.
An admin is not listed, since a back office uploads files for others' edits, and those must go (P18).

**Test.** `TestALateEditSparesAFileThatSomebodyElseHasOffered` in `internal/shard/space/erase_files_test.go`.

**Cost.** Two rows have a new field. A file that one subject uploads, and that only another's late edit names, is left to the collector.

**Review.** Without the fix, the test fails. A file that an admin had just uploaded could still be erased, even if the writer offered it too. [That is narrowed](late-edit-erases-an-admins-file.md).
