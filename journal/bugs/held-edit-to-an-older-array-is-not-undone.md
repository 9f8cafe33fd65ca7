# A held edit to an old version's array is not undone by a later edit to its item

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** An office changes an item's note from "Worn" to "Bent" at a version whose items have no ids, and that edit is held. At a version that has extracted the array, it sets the note to "Worn" again, and that is acknowledged.
When the rule is mended the note becomes "Bent", with no conflict. A base with the held value prevents it, unless a lens loses something of the item, as it does if it shows a length of "2.0" as 2. It was so before values were left out, too.

**Cause.** A held edit leaves alone the items that its writer has changed since. The shard names an item with no id by its content, so the later write's base, translated back, must be exactly the item as the held edit has it.

**Fix.** None yet. [The fix for whole saves](whole-save-leaves-a-held-edit.md) was built to write such a value, and that is enough if both edits are at the new version. Here the value is written, and the held edit still replaces it.

**Test.** `TestASaveOfAnItemUndoesItsWritersHeldEditAtAnOlderVersion` in `internal/edge/api/known_test.go`, which is expected to fail.

**Cost.** None.
