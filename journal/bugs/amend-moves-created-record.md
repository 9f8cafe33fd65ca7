# An amendment moved a new repair to the other side of a partition

**How it showed.** The condition for `repairs` was misspelt as `kind == "repiar"`. An app created a repair, and gave it no kind. Once the condition was corrected, that record was among the jobs.

**Cause.** The create wrote only the kind that the condition then asked for. Nothing recorded that the app had chosen the side, and not the kind.

**Fix.** A create that gives nothing which the condition reads also writes the condition's own slot. That holds until somebody writes a field that the condition reads, so the record keeps both its side and its kind. A record whose kind somebody gave is sorted by the amended condition, which is what an amendment is for. [A later fix](amend-moves-record-with-wider-condition.md) covers a condition that reads other records or a formula.

**Test.** The stories "the side of a partition on which a record was created" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play, and "an amendment leaves a record on the side of a partition where it was created" in `js/client/test/merging.test.ts`.

**Cost.** One more cell for each such condition. Nodes and devices must upgrade together.

**Review.** Without the pin, the story fails. A union of the two sides did no harm. Three variants were still moved, and are now fixed: [a condition that reads a formula or other records](amend-moves-record-with-wider-condition.md), [a later convert with a default](create-ends-its-own-pin.md), and [a second create](second-create-ends-a-pin.md).
