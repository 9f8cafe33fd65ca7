# A save that included a deleted job wiped its hidden values

**Found by** an independent test of the back office.

**How it showed.** An old program saved two jobs whole, just after a colleague had deleted one. Once that was restored, its parts had lost their serials and `escalated` had become `working`, with no conflict.

**Cause.** A `create` of a deleted record was lowered as that of a new one. So values that were only sent back were written, and the items of arrays got new hidden ids.

**Fix.** A program's `create` is compared with any record that exists, deleted or not.

**Test.** [`TestAWholeSaveOfADeletedRecordChangesOnlyWhatItsAuthorDid`](../../internal/edge/api/deleted_saves_test.go).

**Cost.** None.
