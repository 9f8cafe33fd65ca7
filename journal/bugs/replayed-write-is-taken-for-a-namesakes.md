# After a restore, writes are rejected although no id has changed hands

**How it showed.** In the review of [identities](positions-cannot-tell-namesakes-apart.md). Three ordinary writes were rejected as `record_missing`:

- An HTTP writer replays a lost create and then a lost update, in a request each, with the cursors that they had.
- An HTTP writer with a lost cursor writes to an entity whose record has been made since.
- A device edits a lost record that a colleague's create has made again, in a space that the backup lacks altogether.

**Cause.** A write with a lost cursor could reach only the records that had come before the histories parted, or that its own request creates. The third case has no restore point, which was taken to mean that nothing had been lost.

**Fix.** Such a write also reaches a record that a create from before the restore has made, if its cursor shows that no id had changed hands. An entity goes by its id. A remade record needs no restore point.

**Test.** `TestAnHTTPWriteWithALostCursorReachesNoNamesake` in `internal/ops/backup/moves_test.go`. In `internal/shard/space/identity_test.go`, `TestAWriteWithALostCursorReachesAnEntity` and `TestAnEditToALostRecordOfALostSpaceGoesToOneThatWouldHaveMergedWithIt`.

**Cost.** None.

**Review.** An update with a lost cursor was sent to a remade record in eight stories. It was applied if that record had stayed, left or come back, and was erased with it. It was rejected if a namesake had since been created or had moved in,
if the create's author had read further than the writer, and if the cursor showed that an id had changed hands. Nothing broke. The cases of an entity and of a lost space were not tried again.
