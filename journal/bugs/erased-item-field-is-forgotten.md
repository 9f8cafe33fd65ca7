# The erasure of a field of items stopped at the next change to the catalog

**Found by** a reading of the catalog's code, and then by its test.

**How it showed.** The field `label` of some items was erased, and a version was published straight afterwards. Two minutes later the node's files still held its values. By the code, a late edit could also store new ones from then on, and a second such erasure ended the first.

**Cause.** Each entry starts from a copy of the catalog, and the copy left out the erased fields of items. Release 0.2 has the same code.

**Fix.** The next catalog inherits them. They are added after its own checks, so that every stored catalog still replays. A slot that a version in use has come to depend on again is left out, since to erase it would destroy new work.

**Test.** `TestAnErasedFieldOfItemsLeavesNoValueAndChangesNoOther` now publishes a version after the erasure.

**Cost.** None.
