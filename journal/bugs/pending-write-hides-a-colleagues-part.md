# A pending write hid changes to other parts of its value

**Found by** an independent test of the limits that the documents admitted, and again by one of forms.

**How it showed.** Ana corrected a house number while Bo's new postcode arrived, and read the old postcode until her verdict. A form that was saved offline hid its own user's other changes to an address, a text and a map for as long as she stayed offline.

**Cause.** A device showed such a write as one cell.

**Fix.** It now shows the other changes too, where they are plainly to other parts, words or keys (`replica/lay-merged.ts` and `model/lens/lay_merged.go`). It does not have the server's merge, so interleaved changes to a text, and any clash, still show as written until the verdict. An op still says that it has not seen what arrived under a pending write.

**Test.** `js/client/test/pending-merges.test.ts` and `model/resolve/shown_test.go`. The audit's model of a pending write had demanded the hidden part, and now demands the shown one.

**Cost.** A pending write to such a field reads its present value each time that it is laid on its record.
