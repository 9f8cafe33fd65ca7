# An amendment moved a new job, if a later version had converted its kind

**How it showed.** Version 2 made a partition by `kind`, and version 3 converted that field to one with a default. A job that version 3 created with no kind was moved by an amendment of the condition.

**Cause.** A create's cells are in the order of their slots, so the default came after [the pin](amend-moves-created-record.md). It counted as a later write, which ends the pin.

**Fix.** A create appends its pins last.

**Test.** The stories "the side of a partition, when a later version has converted what the condition reads" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Nodes and devices must upgrade together.

**Review.** Without the fix in Go, two vectors fail. We then held a create and applied it again, and found that [it could lose its pin](held-create-drops-its-pin.md).
