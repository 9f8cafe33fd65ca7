# To create a record destroys one of another collection that has the same id

**How it showed.** A table had been [split into `alarms` and `tags`](../../docs/reference/cookbook.md#a-table-of-keys-and-values-becomes-typed-collections). An app that knows only those two created an alarm, and then a tag with the same id. Both were applied, and the alarm was gone, with no conflict. A `delete` of that id in `tags`, over HTTP, also deletes the alarm. Likewise an old app's create overwrote a record that a filter `for: older` hides from it, and the old app could not read what it had created.

**Cause.** The sides of a partition or a filter are one stored table, and a create of a live id is an update. Nothing asked whether the writer's collection shows that record.

**Fix.** A writer that has the record refuses the create as `id_taken`, and a delete as `record_missing`: the SDK, the Go client, and a node for an HTTP writer. The server rejects and keeps a create whose device had not heard of the record, and the edits which that device made to it before it heard the verdict. It spares one whose author knew the record and missed a write that may have hidden it, since that is a late update. An `update` over HTTP still reaches a hidden record, for the same reason, and because it is how such a record is brought back.

**Test.** `TestACreateTakesNoRecordThatItsCollectionHides` in `internal/shard/space/hidden_test.go`, and "no create or delete reaches a record on the other side of a partition" in `js/client/test/shapes.test.ts`.

**Cost.** In a collection with a partition or a filter, each create of a live id takes a proposal of its own, and so does each delete over HTTP. A request that creates there takes one more read, and each other op there one more lookup. Devices can get the verdict `id_taken`.

**Review.** A second reader tried a device's backlog of create, update, delete and restore, the same after the other record had moved, both creates in one edit, a deleted record, and several edits in one HTTP request. [The last two were bugs](edits-follow-a-refused-create.md), which are fixed.
