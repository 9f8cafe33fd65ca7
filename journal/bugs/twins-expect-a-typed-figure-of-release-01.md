# The twin stories expected a typed figure of release 0.1

**Found by** a full run of CI, in the twin stories through the upgrade from release 0.1.

**How it showed.** Both twins ended with the same records. The undisturbed one had a conflict over [two typed figures](two-typed-figures-add-up-untold.md), and the one whose edits release 0.1 had queued had none.
The test then hung for twelve minutes, until we ended it. Its shrinking had been interrupted at its time limit, and a node was left running. A world that has been stopped now refuses to start a node.

**The cause.** The test's. Release 0.1 had no typed figures, and the upgrade takes each of its writes to a sum for an increment, [on purpose](../typed-figures.md). So the two twins no longer make the same edits. The fix to typed figures had not been played through this upgrade.

**The fix.** The undisturbed twin now increments the sum until the moment of the upgrade, and types figures after it, as the other does. The law is as it was.

**What failed.** The first mend excused that kind of conflict wherever release 0.1 had made any edit. It would also have missed a lost conflict over a figure that was typed after the upgrade, so it was taken back.

**What stays true for users.** Two counts that were both queued under release 0.1 still add up with no conflict. The known issues say so.
