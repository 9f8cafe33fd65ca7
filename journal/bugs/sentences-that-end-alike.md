# A merge of text dropped or moved words where two sentences end alike, in silence

**How it showed.** The notes were "Pump not ok. Seal not ok." Two people cut the second sentence, and one also put "Urgent!" in front. The result was "Urgent! Pump". Likewise, a correction to one sentence landed in the next, which a colleague had added.

**Cause.** To cut "Seal not ok." is also to cut "not ok. Seal". Which of those a comparison found depended on whether that side had changed anything earlier in the text. The merge then made both cuts.

**Fix.** A change that only removes or only adds words is moved as far on as it can go, so both sides see it in one place. Where a side rewrites among repeated words, the comparison is still a guess.

**Test.** `TestSentencesThatEndAlikeKeepTheirOwnWords` in `model/threeway/text_test.go`, and the stories "sentences that end alike" in `spec/vectors/lenses/contests.yaml`.

**Cost.** Some texts merge differently, so nodes and devices must be upgraded together.

**Review.** With the fix taken out of Go, the Go test fails. We tried nothing more.
