# An amendment that asked for another field moved a new repair which had been given a part

**How it showed.** The condition was `kind == "repiar" || size(parts.price) > 0`. An app created a repair, and somebody added one part. The condition was amended to `code == "R" || size(parts.price) > 5`, and the record was then among the jobs.

**Cause.** [What a create wrote to meet a condition is judged as what that now asks for](amend-moves-record-whose-pin-lapsed.md), but only in a field that it wrote.

**Fix.** If nothing has written a field that the condition now asks for, it is judged as if the create had. Without an amendment there is no such field.

**Test.** The story "nor does one that asks for another field" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** The record does not show that value. Nodes and devices must upgrade together.

**Review.** Its story fails without it, in Go and in the reference. We then wrote null to the field that the amendment asks for, and then the value that it asks for. The record follows both, in Go, TypeScript and the reference. We found no bug.
