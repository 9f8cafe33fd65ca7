# A cleared field of an item is filled in silence, if another version has written the list in between

**How it showed.** In a review of [the fix for a covered clearing](covered-clearing-of-an-item-is-undone.md). Ana's removal of a seal is rejected, and Bo clears its quantity in another version. She adds a hose, and then the seal with a quantity.
The field is filled and Bo is not told. So it was if a third person's write came in between.

**Cause.** The rule looked for the null only in the last cell. A cell that merges across versions holds only its author's side, and the null was in the one before it.

**Fix.** The rule looks behind such cells, in four at most. It stops at one that has removed the item, so an applied removal and a new addition are still no conflict.

**Test.** The last four stories of `spec/vectors/lenses/disputes.yaml`. Go, TypeScript and the reference also agreed on 1,200 random stories of this kind.

**Cost.** It changes the conflicts that a device and a node find in the log, within the formats of [the earlier fix](covered-clearing-of-an-item-is-undone.md). A clearing behind four such cells is told only if it had reached her device.

**Review.** With three writes of other people between the clearing and the addition, Bo is told. With four, [nobody is](clearing-behind-four-writes.md). That is the limit named above, and it now has an expected failure.
By reading, Go, TypeScript and the reference stop at the same cell, and each decodes at most four.
