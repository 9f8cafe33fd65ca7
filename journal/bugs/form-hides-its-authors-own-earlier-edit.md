# A form's save hid its author's own earlier edit

**Found by** an independent test of forms.

**How it showed.** After an offline save, her own acknowledged change to another part of a split address, a merged text or a map left her screen until the verdict.

**Cause.** By reading, `layOp` showed the pending write as the whole value.

**Fix.** It is that of [the pending write which hid a colleague's part](pending-write-hides-a-colleagues-part.md).

**Test.** `js/client/test/pending-merges.test.ts` and `model/resolve/shown_test.go`.
