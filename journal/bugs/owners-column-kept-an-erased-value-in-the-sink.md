# A column of the database's owner kept an erased value in the sink

**Found by** an independent test of the fix to [the sink's wiped column](erasure-wiped-a-column-of-the-sinks-owner.md), by a model. No release has it.

**How it showed.** A trigger froze an invoiced row, and a contact of that job was erased. The row kept the contact on every run. Release 0.4 removed the contact, and the invoice number with it.

**Cause.** That fix never touched a refused row with a value in an added column. A column with a default fills every row, so the whole table was then out of an erasure's reach.

**Fix.** Such a row is deleted and inserted in one statement, which takes the owner's columns from the deleted row. That runs after the lines' transaction, so no earlier state of the record is written over it.
It passes a trigger on updates, as the deletion of 0.4 did, so it is done only if an erasure can explain the difference. A plain field with one form, no default and no formula can only be emptied by one. Any other column can take any value.

**Test.** `TestAnErasedItemLeavesAFrozenRowThatKeepsTheOwnersColumns` in internal/ops/sink. `TestARowThatCannotBeInsertedAgainKeepsTheOwnersColumnAndIsNamed` guards what is left.

**What is left.** If a trigger refuses the insert too, the row can keep either the owner's value or no erased one. It stays, and the sink names it and holds `as_of` back. After any erasure in its space, a frozen row also takes an ordinary change to a list or a computed field.
