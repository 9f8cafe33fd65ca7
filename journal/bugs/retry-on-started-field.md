# A retry on a field that starts from another gives a wrong total, or loses words

**How it showed.** Version 2 added `left`, with `from: stock` and `merge: sum`, and `label`, with `from: name` and `merge: text`. Ana changed `left` from 44 to 51, and `label` from "Main valve" to "Main valve north". A rule refused the edit, and she retried it once the rule had gone. Every reader then had 7 and " north", with no conflict. The same happens when an admin applies the edit again. It also happens to a set, after `keep("lost")` on a delete, and to a write on top of a rejected one: 44, then a rejected 50, then 51, reads 1.

**Cause.** A write that is retried, or is made on top of a pending edit, is merged with what the record's cells hold. A formula's value is in no cell, so the write was merged with nothing.

**Fix.** The first write to such a field is stored as it was written. Before the server logs one that is retried or on top, it works out the formula's value. If that is not the write's base, it puts an op before it which writes that value, and the two then merge as usual (`model/lens/aim.go`). This also covers arrays with no rule. Until its verdict arrives, a device shows such a write as it was made.

**Test.** `TestARetriedWriteToAFieldThatStartsFromAnotherIsWhole` and `TestAWriteOnTopChangesTheValueThatItsFieldStartsFrom` in `internal/shard/space/aim_test.go`.

**Cost.** The server reads the record for such an edit, which therefore starts a proposal of its own, unless an earlier edit of the same push has written the field. A write of this kind that is still in the log is now applied as it was written.

**Review.** A second reader took the fix out of the SDK, which had no test of it, and [added one](started-field-shows-difference.md). They tried first writes, alone and on top of a pending edit, from a later version with coarser units. Those lost the loose items, which [is now fixed](first-box-loses-started-items.md).
