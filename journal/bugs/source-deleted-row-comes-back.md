# A row that the database had deleted came back with its restored parent

**Found by** an independent test that played a utility's working days, by a model.

**How it showed.** The database deleted a part of a job that was deleted in the field. When the job was restored, the source inserted the part again.

**The cause.** `record_deleted` counted as success, although the part was only hidden.

**The fix.** If the parent has a row and the child is not itself deleted, the delete is held. It is tried again as soon as the record shows. [It is now owed instead](source-lists-the-delete-of-a-child-that-returned-hidden.md).

**The test** is `TestARowThatTheDatabaseDeletedStaysDeletedWhenItsParentIsRestored`.

**The cost.** One read for each such refusal.
