# After a migration, an old app's edit of one field of an item put back an earlier value of another

**How it showed.** An old app wrote an array from a base that the record had never held, as it does on top of a rejected edit. A convert of the items was then published, and the app, fully synced, changed a quantity.
The item's name went back to what it had been before the first write. `TestLaws` found it, once in some hundreds of runs.

**Cause.** The two writes were joined into one tracked cell with the first one's base. The first had been folded as it was written, since no lens converted its items. The joined cell was rebased.

**Fix.** A tracked cell takes the place of an earlier one only if both convert, or neither does.

**Test.** `TestALaterConvertChangesNothingThatAnEarlierWriteLeft` in `model/lens/items_test.go`, and the vector "a convert is published between two of an old app's writes" in `spec/vectors/lenses/items.yaml`.

**Cost.** One more cell for such an array, once.

**Review.** Without the fix, both tests fail. A second convert between two writes, a rollback of the convert, an amendment of it, and a quantity that went back to its first value all left the item as its author had written it, with its hidden field.
