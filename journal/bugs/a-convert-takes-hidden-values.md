# A removal through a convert takes hidden values with it

**Found** by an independent test of lenses and merging, by a model.

**Symptom.** A `convert` made checks with photos of an array of names, and kept the photos with `was`. An old app removed a name, and the photo went with no conflict. So did a note on a member of a map that a later version shows as an array.

**Cause.** The check for items ran only within one family of items, which a `convert` ends. The check for members ran only for writes that are not resolved by items.

**Fix.** [One check after every write](../one-check-after-every-write.md).

**Test.** [`destroyed.yaml`](../../spec/vectors/lenses/destroyed.yaml), third group.

**Cost.** As on that page.
