# An old app corrects the number of a flat, and the city becomes "5 High St"

**How it showed.** A review of [the merge that dropped a part](split-merge-drops-part.md) tried the other order of arrival. The street was "Flat 2, 5 High St", and the old app's "Flat 3, 5 High St, Leeds, LS1" came first. The new version then read the city "5 High St" and the postcode "Leeds, LS1", and a late correction of the city replaced "5 High St". The same befell a write on top of a pending edit, a whole that merges as text, and a merge in which the old app had changed two parts. To keep the lost side of a conflict over such a record did nothing.

**Cause.** Only a merge with an unseen write looked at the record's parts, and only at those that had not changed.

**Fix.** If the last write to a part holds the separator, a write of the whole is tracked, and the fold cuts it like the present parts. So does every other step of a merge, and of keeping a side. A part that has changed is expected to have as many separators as before. That is a guess, but the whole always reads as it was written.

**Test.** More stories in `spec/vectors/lenses/recut.yaml`, which Go, TypeScript and the reference all play.

**Cost.** While a part holds the separator, the record keeps the cells of its parts, and two more each time that an old and a new app write it in turn. Whether a write is tracked goes by the separator at its place in the log, so an amendment of the separator does not change that. Nodes and devices must upgrade together.

**Review.** The stories fail without the fix. A second reader wrote the whole over HTTP with and without a base, by `create`, with one more separator, and late to a record that had moved. The parts stayed right, and the device agreed with the server. A whole that is cleared and typed again is cut as the lens says, since no parts are left. Parts that fail a pattern [are now kept too](unmatched-parts-are-cut-afresh.md).
