# An erased field's earlier photo stayed

**Found by** an independent test of the core.

**How it showed.** A photo was replaced, and that edit expired. The field was then erased, and the first photo was still served.

**Cause.** Only the erasure of a record read the notes of expired values' files, and a note did not say which field had named its file.

**Fix.** A note has its slots, and a field's erasure condemns the files of those that have its own. A note of release 0.2 has none, and none names a field of an array's items. There the erasure goes by whether the field's type holds files.

**Test.** `TestAnErasureFindsTheFilesOfATrimmedHistory` in [former_test.go](../../internal/edge/files/former_test.go).

**Cost.** In those two cases the erasure can also take an earlier file of another field, if nothing has named that for the whole retention.
