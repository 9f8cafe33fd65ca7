# A late removal of an item did nothing, after an old app had brought the item back

**How it showed.** A new app created a photo, and a colleague removed it. An old app that still had it changed its caption, which brought it back. A third app, which had seen none of this, then removed the photo, and was acknowledged with no conflict, but the photo stayed. To change it instead made a second copy.

**Cause.** The removal had taken the photo's id with it, so the photo came back under an id from its key or content. The late write named the old id.

**Fix.** The merge looks for an item that has returned. If its new id comes from a value that the old item has, it is that item. With no key it can only be like the old one, so it stays, and the removal is a conflict. A change to it still makes a second copy then, with a conflict.

**Test.** "an item comes back under another id" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript.

**Cost.** None.

**Review.** The vectors fail without the fix. On a node, the third app removed the item, changed it, moved it or changed its key, with a text as the key, a number, and no key. With a key, all but the move reached the item. A late move leaves the revived item where it is, and puts a copy in the other record, with a conflict. With no key, every case was a conflict.
