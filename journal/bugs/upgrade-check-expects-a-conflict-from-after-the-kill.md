# The check of upgrades expected a conflict that release 0.1 opened only after the kill

**Who found it.** Thirty runs of `lab/upgrade/seeds.test.mjs` on a crowded machine. Seed 5 failed once, at a load average of 540, and its folders were kept.

**How it showed.** After the upgrade of a killed cluster, one conflict was missing: Cy's edit to a job, lost to Sue's delete.

**The cause.** A rule had held that edit. An amendment made release 0.1 try its held edits again, and it was so slow that the kill came first. The test takes what to expect from a restart of 0.1, which then tried the edit, rejected it for its deleted record, and opened the conflict.
The log shows that: the entry has the time of the restart, and the entries before it that of the kill. Today's release applies edits to deleted records, as the changelog of 0.2 says, so it asks the rule, and goes on holding the edit. Nothing is lost.
The first guess was that the upgrade had dropped a stored conflict. The five like it from before the kill were all there.

**The fix** is to the test. In the stage of the killed cluster, an edit that is still held stands for its conflict. The other three stages are as they were, and compare the kept edits too.

**Review.** A second reading, by a model, found this sound, and looser in one way. It asks which edits are held after the upgrade, so this stage would pass an upgrade that held a rejected edit again and dropped its conflict. The other three stages would fail.

**That fix was itself wrong, and failed a run of CI.** It took every held edit to have no conflict. But release 0.1 logs the conflict first and ends the hold afterwards, so a kill between the two leaves both. The kept folders showed the same three conflicts and holds in both releases.
The test now excuses only a conflict that is missing, for an edit that the upgraded cluster holds and release 0.1 no longer does. That is narrower than the first fix. It has had no second reader.
