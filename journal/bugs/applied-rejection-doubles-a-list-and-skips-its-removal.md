# Applying a rejected save doubled a list and skipped its removal

**Found by** an independent test of the back office.

**How it showed.** A whole save with a `base` and no `seen` was rejected as `record_deleted`. Once an admin applied it, a tag was there twice, and a visit that it had removed was still there.

**Cause.** The lists of a deleted record were lowered as those of a new one, and the base was ignored.

**Fix.** A program's lists are compared with those of any record that exists.

**Test.** [`TestAWholeSaveOfADeletedRecordChangesOnlyWhatItsAuthorDid`](../../internal/edge/api/deleted_saves_test.go).

**Cost.** None.
