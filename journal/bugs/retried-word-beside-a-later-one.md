# A retried word comes back in the wrong order, if its device has replaced or copied the word beside it

**How it showed.** In a review of [the fix for retried words](retried-word-is-there-once.md), in 38 of 6,000 random backlogs over a sentence in which words repeat. "of the pump" became "of the left pump" in an edit that was rejected. The next two cut "the", and added "oil" after "left".
The retry gave "of oil left pump", and there was no conflict.

**Cause.** The merge was taken to guess only where both sides' changes start at one word of the base. But a word that has been dropped does not settle the order, and nor does one that may have been taken for an added copy.

**Fix.** After a stray, a retry is also a conflict if both sides add words and only such words lie between them. Its sides are the retry's base and value. Two of those backlogs [still end wrongly](retried-word-is-passed.md).

**Test.** "a replaced word" and "a copy beside it" in `internal/shard/space/retried_test.go`, and "so is a word that has replaced the one beside it" in `spec/vectors/lenses/contests.yaml`.

**Cost.** 1,442 of those retries are conflicts, where 1,284 were. In about half of either number the merge had guessed rightly. The SDK's core passes 134,000 bytes. Nodes and devices must upgrade together.

**Review.** Go and TypeScript work out in different ways whether words adjoin. They agreed on 30,000 random triples of texts with repeated words, runs of spaces, punctuation, Japanese and emoji. In Go a text of 211 KB took 32 ms. We played no further backlogs.
