# An old space keeps a late edit to an erased record's item, once it has dropped its log

**How it showed.** A job with an extracted array of photos moved, and the old space trimmed its log. The job was then erased. A late HTTP edit to one of its photos, sent to the old space, got `record_missing` and was kept there with its caption.

**Cause.** Each space [found the ids of the items that go](edit-to-item-of-gone-record.md) in its own history, and this one had none left.

**Fix.** The mark of an erased item says with which record it went. The erasure takes those hashes back to each earlier space, which marks all but those that another of its records has.

**Test.** `TestAnItemIsErasedFromASpaceThatNoLongerKnowsWhoseItWas` in `internal/edge/api`.

**Cost.** The question to an earlier space has 35 bytes for each item.

**Review.** The test fails without the fix. We looked for live work that the marks would take. A new photo under an erased one's id was applied, and so was a late edit to a photo that the erased job had given away. But a kept edit to such a photo was emptied if its job had left, which [is fixed](erasure-takes-edit-to-given-item.md).
