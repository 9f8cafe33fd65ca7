# An item that was put in the middle of a list went to its end

**How it showed.** The laws failed on 3 of 500 random histories of arrays, where the test plays 30. A device put an item between two others, on top of its own pending write in another version. The item came last, although nobody else had written.

**Cause.** Such a write merges by items, and their ids merged as a set, which puts new members last.

**Fix.** If the other side has not added, removed or moved an item, the order is the writer's.

**Test.** "an item stays where its author put it" in `spec/vectors/lenses/rebasing.yaml`, in Go and TypeScript.

**Cost.** None.

**Review.** The vector fails without the fix. On a node, an old app and a new one each put an item between two others while a colleague changed an item, and it stayed there. If the colleague added, removed or moved an item, the new one came last, on the device and the node alike, as the specification says. No item was lost.
