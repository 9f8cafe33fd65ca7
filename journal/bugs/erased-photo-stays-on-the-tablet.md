# An erased photo stayed on the tablet that took it

**Found by** an independent test of the native libraries, by a model.

**How it showed.** The link dropped during the upload, and the record was erased. The Go client kept the bytes for good.

**Cause.** The erasure dropped the upload, but left its user among those who had added the file and might yet name it.

**Fix.** It ends each upload as a refusal for erasure does.

**Test.** `TestAFileThatIsErasedBeforeItsUploadEndsLeavesTheDevice` in `client`.

**Cost.** Nothing.
