# An amendment drops what was written to computed rows

**Found** by an independent test of lenses and merging, by a model.

**Symptom.** A note on a row that a `convert` computes, and the delete of another, were gone after the lens was amended, with no conflict.

**Cause.** A computed item's id is a hash of its content, so the amendment gave each row another. The writes became strays, and the repair threw away every new conflict but overwrites.

**Fix.** A corrected write takes the ids of the right translation: see [Correcting a write that a wrong lens misled](../correcting-a-misled-write.md). A repair keeps the conflicts about items that it opens. An id that an app has noted elsewhere still changes with the amendment, since readers derive it and no write is involved.

**Test.** [`corrected_test.go`](../../model/resolve/corrected_test.go).

**Cost.** As on that page.
