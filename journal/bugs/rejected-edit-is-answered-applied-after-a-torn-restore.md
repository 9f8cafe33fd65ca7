# After an unsafe recovery, a device heard `applied` for an edit that had been rejected

**Who found it.** [The law that each op counts once](law-of-counted-ops-fails-after-a-torn-restore.md), once in about 100 games. Release 0.4 has the same code.

**How it showed.** Two edits of one device had followed their jobs to another space, and were applied there in turn. A recovery put that space back to before them, but not their own. When they returned, a new rule rejected the first, and the second was applied.
The answer was lost. When the device sent both again, it heard that both were applied, and forgot the first. The server still kept it, but no user was told.

**The cause.** A space stores consecutive verdicts as one row, whose key is the last number. It had one row for both edits. The new verdict on the second had the same key, and replaced that row. An edit below its writer's next number that has no row counts as applied, so the first then did.

**What we got wrong.** Our first guess was that the space answered from its old receipt. Eight directed stories did not show that, and in none were the two edits neighbours in the other space's log, so they never shared a row. The kept logs had it all along: positions 65667 and 65668.

**The fix.** A verdict on a number that may have one already always takes the way that a held edit's new verdict took, which splits the rows that it meets. The first edit so keeps its doubted receipt, and its record's space is asked again. The format is unchanged.

**The test.** `TestARejectionAfterATornRestoreIsRepeatedIfItsAnswerIsLost`, which failed before the fix.

**What it costs.** One more read of a writer's rows, for a verdict that comes out of turn. A receipt that release 0.4 has already replaced cannot be brought back.

**Review.** A second model tore a real backup with the backlogs of 16 devices, had a rule refuse or hold some returning edits, and lost each answer twice. All 144 tries heard the right verdicts, also for edits of two records. With release 0.4, 10 of 48 did not.
