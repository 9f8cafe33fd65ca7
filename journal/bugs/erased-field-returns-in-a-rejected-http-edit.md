# An erased field came back in a rejected HTTP edit

**Found by** an independent test of tokens, rules and erasure.

**How it showed.** A birthday was erased. A program then delivered an old edit with that field, which was rejected, and every reader of the space got the birthday from the rejected edits.

**Cause.** Only the edit's ops lost the field as it arrived. The caller's own JSON is kept beside them, and a search of it was asked for only in a space that had moved or erased a record.

**Fix.** Once any field has been erased, each rejected HTTP edit asks for that search.

**Test.** `TestValuesThatAnyKindOfWriteHasPlantedAreFoundNowhereAfterAnErasure` in [planted_test.go](../../internal/services/erasure/planted_test.go).

**Cost.** One row, and a search of the log from that edit on, for such rejections.
