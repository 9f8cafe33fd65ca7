# An upsert counted a change to a removed item that it never made

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** A row changed the last item of an array, which Ana had removed. It counted as updated, and the item never came back.

**Cause.** The item came back only if the write also seemed to move it. At the end of the array it did not.

**Fix.** The row is bad wherever the item stood, as it is for an item of a list. To add the item with no base would have undone her removal with no conflict.

**Test.** `TestARowThatChangesARemovedItemOfAnArrayIsBad` in internal/ops/cli.

**Cost.** A row that used to bring such an item back, with a conflict, is now bad.
