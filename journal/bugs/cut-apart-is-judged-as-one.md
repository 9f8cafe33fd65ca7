# A cut that has merged is shown as a conflict, if it would not have merged together with its author's last write

**How it showed.** In one of 900 random histories of a text whose words often repeat, a write was shown as a conflict although the reference found that it had lost nothing.

**Cause.** A cut of a word that its author has just added [keeps a cell of its own](respelled-word-cut-again.md). Its conflict does not record that, so whoever reads it joins the two writes and judges them as one. Here the two as one had to guess at a word.

**Fix.** Once a write has kept its own cell for that reason, it marks the winner of each of its conflicts as apart. A reader joins such a write to no other.

**Test.** `TestACutThatKeepsItsOwnCellIsJudgedAsItWasMerged` in `lab/history/reference/chains_test.go`.

**Cost.** One more byte in such a conflict, for flag 128. Nodes and devices must upgrade together.

**Review.** The test fails without the fix. Go and TypeScript set, encode and read the flag in the same places, and agree on histories that set it. No new case was written by hand.
