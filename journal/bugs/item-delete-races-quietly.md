# An old app removed a photo and a new finding on it, and nobody was told

**How it showed.** A new app wrote a finding on a photo while an old app, which has no such field, removed the photo. In either order the finding was gone, and there was no conflict.

**Cause.** The merge worked in one slot at a time. The old app's base took the finding from the lens's memory, and so seemed to have seen it. In the other order, the finding was no change to the old version's slot.

**Fix.** Items are merged in every slot that holds them, and a clash in any is a conflict. A write that destroys something which its author cannot see is also a conflict with each unseen write from a version that can. Nothing says which write put that there, so the conflict may be needless.

The same change mends three faults that its tests found. A merge dropped a value that only the old version could show. A new item was mistaken for a colleague's similar one. And a removal was silently undone if an old app had changed an item that had no key.

**Test.** "an item is removed while it is changed" and "an old app changes an item that has no key" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript.

**Cost.** What a contested cell of such an array reads can differ, so servers and devices must switch together.

**Review.** An old app emptied the array while a new one wrote a hidden field, on real devices and in both orders. Each was a conflict. The vectors fail without the check for hidden losses.
