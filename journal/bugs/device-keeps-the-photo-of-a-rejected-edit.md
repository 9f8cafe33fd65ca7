# A device kept the photo of a rejected edit to an erased record

**Found by** an independent test of tokens, rules and erasure.

**How it showed.** Ana's edit with a photo was refused, and the photo was uploaded. The record was erased, and the server deleted the photo, but her tablet still had it after it had synced.

**Cause.** The erasure of a file was not announced if only a rejected edit had named it. Any writer can name any hash in one.

**Fix.** It is announced if the space had the bytes. If it had not, the upload is refused, which already removes the copy.

**Test.** "the photo of a rejected edit leaves its device when the record is erased" in [erasure.test.ts](../../js/client/test/erasure.test.ts).

**Cost.** None.
