# A new child of a job that had moved twice was stranded, and edits to that job were rejected

**Who found it.** An independent test of the clients and connectors, by a model.

**How it showed.** A job was raised in one space and handed to a second. A user there had a form open for a new visit. The job went on to a third space, her tablet heard of that, and she saved. The verdict was `applied`, but the visit stayed behind with no parent, and nobody was told. An entry of a list was rejected instead.
A restored Go form of such a job was rejected as `record_missing`, and so was each retry. So was any edit to a record that the device did not hold and that had been raised elsewhere. Release 0.4 has these too.

**Cause.** An address has its record's home, which a device learns with its copy. With no copy it gives none, which stands for the edit's own space. The server found no seat for that address, and so took it for a record that had yet to be made.

**Fix.** The leader supplies the home, in `internal/shard/decide/unsaid_homes.go`. In a space an id belongs to one record for ever, so the space's seats say which is meant, as they already did for an HTTP edit. The space that decides a late edit takes the home under which its carrier has found the record.
An op keeps its address if it creates the record or rests on a pending create. So it does if its author may have had a record of the space's own, whose id a restore or an expiry has since freed.

**Options.** The clients could keep the home of every record that has left. That would need new stored rows in both, would not mend the apps of 0.2 to 0.4, and would not help with a record that a device has never held.

**Test.** `TestAnEditFindsARecordWhoseHomeItsAuthorCannotKnow` in [parents_test.go](../../internal/shard/routing/parents_test.go). The test after it guards a namesake.

**Cost.** A space that has any seats looks each op's keys up in its index of them. While the record's new space is led by a node of 0.4, a new child waits for that node's upgrade. Children that were stranded before stay where they are.

**Review.** A model played nine stories with the SDKs of 0.3, 0.4 and 0.5 and with Go, on both servers. The child reaches its job with each. Edits on top of a rejected create, and their retries, leave a namesake alone.
The fix [ended once a space's history had expired](no-home-is-supplied-in-an-old-space.md), [put a held edit on a namesake](supplied-home-puts-a-held-edit-on-a-namesake.md), and [gave a wrong verdict during an upgrade](node-of-04-rejects-an-edit-that-was-given-a-home.md). Those are mended.
It also [sent the child of a rejected job after its namesake](child-of-a-rejected-job-follows-its-namesake.md).
