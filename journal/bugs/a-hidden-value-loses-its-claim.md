# A hidden value is in no conflict once an old app has written beside it

**Found** by an independent test of the clients, by a model.

**Symptom.** Cy gave a member of a map a photo. Ana, on an old version, changed a quantity, which kept the photo. Bo, offline since before both, replaced the map. The conflict had only Ana's form, so the photo was gone for good and Cy was not told. The same happened inside an item, and to a style that a `convert` keeps with `was`.

**Cause.** Ana's write changed the value on which Cy's claim was, and so ended it. [The check after every write](../one-check-after-every-write.md) does not apply, since Bo's version can show the photo.

**Fix.** A claim passes to the new value if a lens has kept something there that the writer's form does not give. A checkpoint that release 0.4 has stored lacks such claims, so a photo from before the upgrade can still go in this way.

**Test.** The last group of [`destroyed.yaml`](../../spec/vectors/lenses/destroyed.yaml).

**Cost.** A write that ends a claim in another form of such a field runs the lenses once more. One race can now be two conflicts.
