# An amendment could change which cells a write to an array leaves

**How it showed.** Found by reading, and confirmed by a test: `amend` accepted an `add` inside an array in place of a `convert` of the whole array that uses `was`, and the reverse.

**Cause.** The two have one fingerprint, but only a write behind the first is tracked. Applying an edit must give the same cells under any later catalog, or a device that is catching up keeps other cells than the server.

**Fix.** An amendment may not change which lenses over items have memories.

**Test.** `TestAnAmendmentCannotChangeHowAnArrayIsStored` in `model/schema/migration/identity_test.go`.

**Cost.** Such a change needs a new version.

**Review.** The test fails without the fix. Six amendments were tried on a node, with an old and a new device that had pending edits to the array: a new `key` on an `add` and on an `extract`, a `from`, other functions, more fields in a `convert`, and a `convert` of the whole array in place of a `remove`. The last was refused. After the others, the devices read what the node did. Their cells were not compared. In the `extract`, the new app had changed an item's key while the old one changed its size, which left both forms of the item, and a conflict.
