# The edits that followed a rejected create overwrote a record of another collection

**How it showed.** Alarms and tags are the sides of a partition. One HTTP request created the tag `b` and then updated it. The create was rejected, since an alarm had that id, and the update overwrote the alarm. Separately, an offline device created a tag with the id of a deleted alarm, deleted it, restored it and updated it. That brought the alarm back with the tag's value.

**Cause.** [The guard](create-takes-hidden-record.md) covered only a device's later edits, and only a live record.

**Fix.** A create over a deleted record that its collection does not show is `id_taken` too. The node rejects a request's later edits to such a record, and to its lists, as `record_missing`.

**Test.** `TestNoEditOfARequestReachesTheRecordThatItsCreateDidNotTake` in `internal/edge/api/named_test.go`, and `TestACreateTakesNoRecordThatItsCollectionHides` in `internal/shard/space/hidden_test.go`.

**Cost.** In a collection with a partition or a filter, a create of a deleted id takes a proposal of its own.

**Review.** Each test fails without its part of the fix. A second reader followed the create with a delete, a restore, a write to a part and a new child, and sent the request twice. The part and the child [reached the other record](part-follows-a-refused-create.md), and no longer do.
