# A merge of notes dropped a newly written "not", and nobody was told

**How it showed.** Two people corrected "Seal not ok" to "Seal ok", and one added "but pump not fine". The notes became "Seal ok but pump fine". A correction of one number could likewise change an equal, new number.

**Cause.** A change followed any word that had "surely" moved: with a neighbour, or within its clause. But no comparison of texts can tell a moved word from one that was removed and written anew.

**Fix.** Every such guess is a conflict, and the text as it was written is one of its sides. A later change still follows an earlier move, because devices that edit on top of unconfirmed merges need that to keep every word once (law 13). An earlier change no longer follows a later move, whose words would be on neither side.

**Test.** `TestWordsThatMayBeNewAreNeverDroppedInSilence` in `model/threeway/text_test.go`, and the vectors on moved words in `spec/vectors/lenses/merging.yaml`. The two tests of repeated words beside it check their number and order, which nothing did. They found no further fault.

**Cost.** More conflicts. To cut and paste words that a colleague changes is one. So is an edit in 9 of the 300 crowded histories of law 13, whose texts still end exactly right.

**Review.** With the earlier merge put back, the first test fails. We read the changed vectors and law 13, which excuses a conflict only for a removal that saw the words in another order. Random backlogs of repeated words gave the same conflicts in Go, TypeScript and the reference.
