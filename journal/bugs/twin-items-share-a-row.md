# Two items had one row, and devices disagreed on which it was

**How it showed.** An item moved to another record and back, and an old app then wrote one with the same key. The old version showed both. In the collection, the server showed the first and the TypeScript SDK the second.

**Cause.** A moved item keeps its row's id, which starts with its first record's id. Back in that record, the id that a newcomer derives from the key gives the same row.

**Fix.** The later of the two gets `+` at the end of its id.

**Test.** "an item has come back to its record" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript.

**Cost.** None.

**Review.** The vectors fail when the fix is taken out of the Go code. A run of 249 random episodes on real devices, which changed and moved items and had edits rejected, broke no promise.
