# An old app's write destroyed an item that it could not see

**How it showed.** An array of strings had become a collection. A new app created a photo with a caption and no value yet. An old app then added a photo, and the first was gone.

**Cause.** The lens left such items out on the way down, and did not put them back on the way up.

**Fix.** Going up, the lens puts back the remembered items that have no value. In an array of `json`, where null is a value, they show as null.

**Test.** "plain values become a collection" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript.

**Cost.** None.

**Review.** Both of its vectors fail on the first release, as they should.
