# A whole save did not undo its writer's held edit

**How it showed.** An office changed the hours from 2 to 3 over HTTP, and that edit was held. It then saved several fields with no base, and among them the hours as 2. The save was acknowledged.
When the rule was mended the hours became 3, with no conflict. It was the same for a field of an array's item.

**Cause.** The record showed 2 all along, so the node [took that value as sent back](value-that-is-sent-back-is-written.md) and left it out. Nothing then told the shard that the writer had replaced the field.

**Fix.** A value with no base is written if a held edit of the same writer may change it, as it already was after an earlier edit of the same request. In an item, only the fields that the held edit changes are written, if both edits write one version's array.
[One case is left](held-edit-to-an-older-array-is-not-undone.md).

**Test.** `TestAWholeSaveUndoesItsWritersHeldEdit` in `internal/edge/api/forms_test.go`.

**Cost.** While the edit is held, such a save replaces what its version cannot show of that field, as the held edit would. If the writer has had an edit to the record held, the node's read goes through the space's held edits. It sees only those of the space to which the save is sent.

**Review.** About twenty more pairs of a held edit and a save were played: cleared fields, one field of two, two ops on an item, another item, a create as the save, and held edits at the older version. None lost a value in silence, and a save beside a held edit to other fields kept what its version cannot show. Four are now in the test.
In three kinds the held edit still wins, with a conflict that has the saved value: it clears an item's field, it deletes the item, or it writes a whole address with no base at the older version. The first and the last do so against a save of a single new value too. Moves and restarts were not tried.
