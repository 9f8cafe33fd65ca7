# A writer can erase a file that an admin has uploaded and has yet to name

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** An admin uploaded a photo. Before its edit named the photo, Mallory, who knew the hash, named it in an edit to an erased record. Its bytes were deleted within seconds.

**Cause.** An admin uploads files for other people's edits too, so [its upload does not protect a file](late-edit-erases-an-unnamed-file.md).

**Fix.** None yet for an edit that comes over half an hour after the upload. Until then the file is now left alone, and an edit that names it keeps it.
No wait can be long enough. If the admin uploaded the file for Mallory's edit, it is the erased record's, and must be gone in an hour (P18). If it is for an edit of tomorrow, it must stay. The server has seen the same requests in both cases.
To count an admin as any other uploader was tried, and `TestAnErasedRecordLeavesNoValueInAnyFileOfAnyNode` then never saw the file go. An admin that still has the bytes can upload them again once its edit has named them.
Nor can the server keep the bytes in a form that only the admin's later edit could open. All that this edit adds is the hash, which the space keeps and announces so as to refuse the file.
So no fix is possible unless an upload says which edit it is for. Without that, one of two promises must give way, and P18 says that it overrides P1.

A second attempt had the space remember which admin had uploaded the file, and wait for that subject's own edit. The same test failed again, with the late photo still on the disk. Its requests are those of this bug: an erasure, an admin's upload, and another writer's edit to the erased record.
So who uploaded the file is known, and does not help. What is missing is for whom. The SDK is not affected, since it uploads a file only once its edit has a verdict. An admin who writes over HTTP is safe if it does the same.

**Test.** `TestALateEditSparesAFileThatAnAdminUploadedLongAgo` in `internal/shard/space/known_test.go` is expected to fail. `TestAnAdminHasHalfAnHourToNameAFileThatALateEditNamesToo` in `internal/shard/space/erase_files_test.go` shows what is fixed.

**Cost.** A file's row has one more number. A late edit's file that an admin uploaded, or that a move copied, stays for up to half of `--erase-within`.
