# An amendment moved a new repair, if the condition read a formula or other records

**How it showed.** An app created a repair and gave it no kind. The condition read a field that has a formula, or also counted the record's parts. Once it was corrected, the record was among the jobs.

**Cause.** Such a record can change sides with no write to what the condition itself reads, so [its create did not pin it](amend-moves-created-record.md).

**Fix.** It is pinned too. The pin ends with a write to anything that those formulas read, and does not hold while they find something in another record. So without an amendment it changes nothing. An id is something that the create gave, so a condition that reads it still sorts the record.

**Test.** The stories "the side of a partition whose condition reads a formula or other records" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** One more cell for each such condition. Nodes and devices must upgrade together.

**Review.** With the pin taken away from such conditions, the story fails. A write to another field, a part that came and went, and an amendment of the formula moved nothing. A repair that had since been given a part still moved, and [no longer does](amend-moves-record-whose-pin-lapsed.md).
