# A retried edit to a text leaves a stray space

**How it showed.** In an audit, and then in random backlogs of two or three edits. "the old" becomes "the old seal" in an edit that is rejected, and "the seal" on top of that. After the retry the text has two spaces between its words, with no conflict. A space can also be left at either end. No word is lost.

**Cause.** It took no retry. A cut takes one of the two spaces beside its word, and an addition brings one. Where two sides changed neighbouring places, each could leave the same space, or take the same one. So "old " and " seal", cut from "the old seal", left "the ".
Two colleagues could do the same, and could leave a space before a full stop.

**Fix.** The merge knows where it joins two things that are neighbours on neither side. There it drops a single space that would come before another space, a punctuation mark or the end, or at the start of a line. It leaves alone a space that a side wrote between those same neighbours, and a run of spaces that indents a line.
Section 8.5 has the rule. Go and TypeScript agreed on 200,000 random triples of texts with runs of spaces, tabs, line breaks, marks and Japanese.

**Test.** `TestARetriedWordBringsNoStraySpace` in `internal/shard/space/retried_test.go`. `TestAMergeLeavesNoStraySpace` in `model/threeway/text_test.go` plays 20,000 random backlogs, and `spec/vectors/lenses/merging.yaml` has four cases for both implementations.

**Cost.** Nodes and devices must upgrade together, so the device protocol is 7. The SDK's core passes 142,000 bytes. A space that somebody meant, such as the one before a question mark in French, goes if the other side has changed the word just before it.

**Review.** We merged 400,000 random triples with the fix and without it. Half had marks, decimals, tabs, both kinds of line break and Japanese, and half had indented lines.
No two words were joined, no line break or tab was lost, the same merges clashed, and a side that merged with the base or with itself stayed as it was. Go and TypeScript agreed on 100,000 of them.
But in 143 [a line lost the space that indented it](merge-takes-a-lines-indentation.md), which is now fixed.
