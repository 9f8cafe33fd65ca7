# An old space keeps a late edit to an erased record's item, once it has dropped its log

**How it showed.** A job with an extracted array of photos moved, and the old space trimmed its log. The job was then erased. A late HTTP edit to one of its photos, sent to the old space, got `record_missing` and was kept there with its caption.

**Cause.** Each space [found the ids of the items that go](edit-to-item-of-gone-record.md) in its own history, and this one had none left.

**Fix.** The mark of an erased item says with which record it went. The erasure takes those hashes back to each earlier space, which marks all but those that another of its records has.

**Test.** `TestAnItemIsErasedFromASpaceThatNoLongerKnowsWhoseItWas` in `internal/edge/api`.

**Cost.** The question to an earlier space has 35 bytes for each item.
