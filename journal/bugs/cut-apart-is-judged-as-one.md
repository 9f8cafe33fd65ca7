# A cut that has merged is shown as a conflict, if it would not have merged together with its author's last write

**How it showed.** In one of 900 random histories of a text whose words often repeat, a write was shown as a conflict although the reference found that it had lost nothing.

**Cause.** A cut of a word that its author has just added [keeps a cell of its own](respelled-word-cut-again.md). Its conflict does not record that, so whoever reads it joins the two writes and judges them as one. Here the two as one had to guess at a word.

**Fix.** None yet. The conflict is listed before the write knows whether it stays apart, and has no place to say so. The opposite mistake, a clash that is hidden, did not occur in 1,800 histories.

**Test.** `TestACutThatKeepsItsOwnCellIsJudgedAsItWasMerged` in `lab/history/reference/known_test.go`, which is expected to fail.

**Cost.** None.
