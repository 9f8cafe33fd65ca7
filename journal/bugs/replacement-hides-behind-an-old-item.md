# A new photo did not show in old apps, after the one before it was rejected

**How it showed.** A `wrap` had made one photo an array. A new app replaced the photo in an edit that was rejected, and then replaced it again. Old apps still showed the first photo. The second audit found it.

**Cause.** [The rejected removal is left out](rejected-change-comes-along.md), so the array had both photos, and the new one went at the end. An app from before the wrap sees only the first.

**Fix.** An item that the author put first stays first.

**Test.** "an item that replaces a rejected one comes first" in `spec/vectors/lenses/rebasing.yaml`, in Go and TypeScript.

**Cost.** None.

**Review.** The vectors fail when the fix is taken out of the Go code. A run of 249 random episodes on real devices, which changed and moved items and had edits rejected, broke no promise.
