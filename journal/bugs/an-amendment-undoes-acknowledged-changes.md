# An amendment takes back removals, and corrupts figures that nobody typed

**Found** by an independent test of lenses and merging, by a model.

**Symptom.** Ana removed a reading, a member and some words while a wrong lens showed them. After the amendment all were back, with no conflict. If her write of a map had won a race, the wrongly shown figures that she had left alone became ten times too large.

**Cause.** Her base had what the wrong lens showed. The repair took the difference from the right value for a rejected edit, so a removal found nothing to remove. After a race, her whole value stood.

**Fix.** [Correcting a write that a wrong lens misled](../correcting-a-misled-write.md).

**Test.** [`corrected.yaml`](../../spec/vectors/lenses/corrected.yaml), and [`corrected_test.go`](../../model/resolve/corrected_test.go).

**Cost.** As on that page.
