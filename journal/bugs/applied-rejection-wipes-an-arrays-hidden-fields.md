# Applying a rejected save wiped an array's hidden fields

**Found by** an independent test of the back office.

**How it showed.** A whole save that changed only a title was rejected as `record_deleted`. An admin applied it with `restore`, and the serials of the job's parts were gone, with no conflict.

**Cause.** That of [a save that includes a deleted job](save-that-includes-a-deleted-job-wipes-its-hidden-values.md). A rejected edit is kept as it was lowered.

**Fix.** The same.

**Test.** [`TestAWholeSaveOfADeletedRecordChangesOnlyWhatItsAuthorDid`](../../internal/edge/api/deleted_saves_test.go).

**Cost.** None.
