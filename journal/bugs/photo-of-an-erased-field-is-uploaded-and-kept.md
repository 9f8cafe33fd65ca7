# The photo of an erased field was uploaded and kept

**Found by** an independent test of tokens, rules and erasure.

**How it showed.** A tablet had an unsent edit with a photo in a field that was then erased. The edit was applied without the field, but the server took the photo and served it, and the tablet kept it.

**Cause.** `dropErasedFields` took the reference out, and did not condemn the file as `blankErased` does for a record.

**Fix.** It does so too. The tablet drops its copy when the upload is refused, or [when the erasure is announced](device-keeps-the-photo-of-a-rejected-edit.md).

**Test.** `TestValuesThatAnyKindOfWriteHasPlantedAreFoundNowhereAfterAnErasure` in [planted_test.go](../../internal/services/erasure/planted_test.go).

**Cost.** None.
