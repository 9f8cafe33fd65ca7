# An amendment did not repair the items that nobody had touched

**How it showed.** Under a wrong divisor, a new app added one probe to an extracted array. After the amendment the other probes read 1200 cm and 800 cm, for 120 and 80.

**Cause.** A write of one item stored the whole array as the wrong lens had shown it, and its cell did not keep its base.

**Fix.** The write is [tracked](hidden-item-field-strays.md). If a lens converts the items, the fold takes from the cell only what differs from its base, and the rest from the cells beneath it. That holds in both directions.

**Test.** "a conversion of items is amended" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript.

**Cost.** An array whose items are converted keeps a cell for each time that two versions take turns to write it, and for each race, and every read folds them all.

**Review.** An item beside a deleted one was repaired, and the vector fails without the fix. An item that was moved to another record [was not repaired](amend-misses-a-moved-item.md).
