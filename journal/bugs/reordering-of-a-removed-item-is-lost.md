# A reordering is lost if its item is removed and then comes back

**Found by** `make ordinary SEED=91001 SAVES=60000`, in season 6.

**How it showed.** Ana dragged a step to the top of a plain array, offline. Di removed that step, and Bo's racing list brought it back. After a restore their edits arrived in the order Di, Ana, Bo. The step was back in its old place, and Ana was not told.

**Cause.** The reordering of a removed item left no claim. Neither the restore nor the stale form was needed: they only put Ana's edit between the other two.

**Fix.** In a plain array, such a reordering claims the place to which the item would return. A list that brings the item back then meets that claim, as it would if the item had never left.

**Test.** `model/resolve/array/removed_place_test.go`.

**Cost.** One claim for each such reordering.
