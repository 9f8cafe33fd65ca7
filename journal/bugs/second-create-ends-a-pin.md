# An amendment moved a repair that had been created twice

**How it showed.** Two devices created the same repair, with no kind. Once the partition's condition was corrected, the record was among the jobs.

**Cause.** The second create wrote the kind that the condition asked for, which ended [the pin](amend-moves-created-record.md) of the first. Its own pin was left out, as every fill of an existing record is.

**Fix.** A second create keeps its pin if its own writes decide the condition. If the record holds a value for something else that the condition reads, it is sorted by that, as before.

**Test.** The story "a second create pins the record again" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Nodes and devices must upgrade together.

**Review.** Without the fix in Go, the vector fails. A second create that had been held, and had lost a set to its device's later write, [still ended the pin](held-create-drops-its-pin.md).
