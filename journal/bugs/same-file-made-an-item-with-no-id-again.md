# The same file made an item with no id again, after its erasure or its move

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** An erased contact came back with her name and number. A visit that Ana had given to another job was there twice.

**Cause.** Both had left their parent's base, so the row's item looked new.

**Fix.** If a row with such items differs from its record, the import asks once for the list's items that somebody has given to other parents, and puts those back in the base. Random stories then showed that an item with an id is doubled too, if its former parent moves to another space, so the same is done for any row that has followed its record. The id that it makes for an item begins with a mark of its list and parent, so it can ask whether one has been erased there. Ids made from the values were rejected: they would keep a hash of what was erased, and would miss an item that a later row had changed.

**Test.** `TestAnErasedItemWithNoIDIsNotMadeAgain` and `TestAnItemThatSomebodyHasMovedIsLeftWhereverItGoes` in internal/ops/cli.

**Cost.** One pass over the list in each such space, and one request for each list that gains an item with no id. Items that an earlier release made have no mark, so their erasure is still not noticed. Nor is that of an entry of a plain list, or one in a space that the record has since left.
