# To take back a rejected item removes a colleague's item with the same key

**How it showed.** In the review of [a change to twins](old-app-overwrites-what-its-move-brought.md), and then on a real node. Ana and Bo each added a bolt to an extracted array, and Bo's edit was rejected. Before he heard so, he removed his bolt. Hers went, and she was not told.

**Cause.** [Twins have shares](twin-item-goes-with-its-double.md) only once both additions have been applied. To the merge, Bo had seen Ana's bolt.

**Fix.** The server notes a hash of the key of each item that a rejected write adds. If its author then removes that item before hearing the verdict, and a colleague's unseen write has it, the removal is disputed, and so is a conflict.
In 12,000 random histories no value changed, and 242 gained a conflict.

**Test.** `TestToTakeBackARejectedItemTellsOnlyWhoeverHasAddedItsTwin` in `model/lens/twins_test.go`.

**Cost.** Others who have written that array unseen are told too. Only the first 16 new items of a write are noted, and they count among the 256 removed ids that a record remembers. Nodes must upgrade together.

**Review.** We compared the code before and after on 16,000 random histories with a key. In 3,000 of them, devices often added the same keys and a third of the edits were rejected. No value differed, and one history gained a conflict, rightly.
Few of these histories reach the fix, so they show mainly that it leaves ordinary edits alone. Moves and restarts were not tried.
