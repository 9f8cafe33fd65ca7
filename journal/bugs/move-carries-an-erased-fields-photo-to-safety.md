# A move saved the photo of an erased field

**Found by** an independent test of the core.

**How it showed.** A field of photos was erased, and jobs were moved before their spaces had had their turns. Their photos were still served in the new spaces.

**Cause.** A record loses erased fields as it arrives, and so does the copy that its old space keeps. Neither step condemned the files that those had named.

**Fix.** Both do, through the one function that the erasure of pages uses.

**Test.** `TestAMoveDoesNotSaveTheFileOfAnErasedField` in [former_test.go](../../internal/edge/files/former_test.go).

**Cost.** Once any field has been erased, each record that arrives is encoded once more.
