# To correct a map's key destroys a newer version's items

**Found** by an independent test of lenses and merging, by a model.

**Symptom.** Version 2 gave each room of a map an array of defects. An app of version 1 renamed a room, and its defects were gone with no conflict. Release 0.3 had opened one.

**Cause.** The check for hidden members skipped every form that is cut into items, and the check for items ran only if the writer's own form is cut. Here only the other form is.

**Fix.** [One check after every write](../one-check-after-every-write.md) looks at every form that shares no items with the writer's. Inside an item, the test is now on the writer's form of the field.

**Test.** [`destroyed.yaml`](../../spec/vectors/lenses/destroyed.yaml), first group.

**Cost.** Two more folds of the field for each such write.
