# A late removal of an item did nothing, after an old app had brought the item back

**How it showed.** A new app created a photo, and a colleague removed it. An old app that still had it changed its caption, which brought it back. A third app, which had seen none of this, then removed the photo, and was acknowledged with no conflict, but the photo stayed. To change it instead made a second copy.

**Cause.** The removal had taken the photo's id with it, so the photo came back under an id from its key or content. The late write named the old id.

**Fix.** The merge looks for an item that has returned. If its new id comes from a value that the old item has, it is that item. With no key it can only be like the old one, so it stays, and the removal is a conflict. A change to it still makes a second copy then, with a conflict.

**Test.** "an item comes back under another id" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript.

**Cost.** None.
