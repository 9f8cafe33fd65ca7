# After a restore, an edit to an entity is rejected as missing, although every read shows it

**How it showed.** In the promise check's run of restores, with seed 8613, an update and a delete of a customer were rejected as `record_missing`, and so was each retry. The customer was there, because orders named her.
The edits are kept, but neither can ever be applied until somebody else writes to that customer.

**Cause.** An entity has no record until its first write, which creates one. These devices had seen that record, so their edits had no create, and the restore lost it.

**Fix.** If an edit changes an entity that has no record, and a visible record refers to it, the shard puts the missing create before the edit. That serves both clients, retries, and an edit on top of a first write that was rejected.
An entity to which nothing refers is still missing. If there are too many records to search, the shard believes the author.

**Test.** `TestAnEditToAnEntityWhoseFirstWriteWasLostIsAppliedIfTheEntityShows` in `internal/shard/space/aim_test.go`.

**Cost.** Such an edit takes a bounded search of the referring tables, and ends its batch. The rules judge the create, as they do that of any first write.

**Review.** A second reader sent five more shapes of edit to an entity with no record: two updates, an update and a delete, a restore alone, and two longer ones that mix a restore with an update. Each was applied if an order named the entity, and rejected as missing if none did.
