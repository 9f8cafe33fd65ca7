# The source missed edits, and losses, if the log was trimmed after a restore

**Found by** the law of the source at rest, in story 1138. Release 0.4 has the same code.

**How it showed.** A record that was made after a restore never became a row, and nothing was listed.

**The cause.** If the log no longer reaches back to where the two histories part, the feed sends one gap, `restored`, and goes on from its floor. The source compared only after `trimmed`. It also took that floor for the last edit that had survived, and so listed no row as `restored`.

**The fix.** Any gap has the space compared, as the feed's guide says. If the gap leads beyond the source's own cursor, every row that has been written back there is listed, until its record is seen to agree.

**The test** is `TestALogThatIsTrimmedAfterARestoreHidesNeitherWorkNorLosses`.

**The cost.** Every space is compared after a restore.
