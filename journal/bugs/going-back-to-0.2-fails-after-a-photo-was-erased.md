# Going back to release 0.2 failed after a photo had been erased

**Found by** an independent test of the operator's tools.

**How it showed.** This release erased a job with a photo. Release 0.2 then restored its own backup with that file store, and exited with 1: "erasures are not in force".

**Cause.** The store's notes listed the fates of files among the erased records, and 0.2 took each for a record with no id.

**Fix.** A note has them in a member of their own, which 0.2 ignores.

**Test.** [lists_test.go](../../internal/edge/files/lists_test.go).

**Cost.** None.
