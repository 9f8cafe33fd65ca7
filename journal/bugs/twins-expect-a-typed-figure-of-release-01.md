# The twin stories expected a typed figure of release 0.1

**Found by** a full run of CI, in the twin stories through the upgrade from release 0.1.

**How it showed.** Both twins ended with the same records. The undisturbed one had a conflict over [two typed figures](two-typed-figures-add-up-untold.md), and the one whose edits release 0.1 had queued had none.
The test then hung for twelve minutes, until we ended it. Its shrinking had been interrupted at its time limit, and a node was left running. That hang follows only a failure, and is not mended.

**The cause.** The test's. Release 0.1 had no typed figures, and the upgrade takes each of its writes to a sum for an increment, [on purpose](../typed-figures.md). So the two twins no longer make the same edits. The fix to typed figures had not been played through this upgrade.

**The fix.** The law does not ask for that one kind of conflict where release 0.1 made the edits. It asks all that it did before that conflict existed. It would be stricter to have the undisturbed twin increment too, since the law now also misses a lost conflict over a figure that is typed after the upgrade. Nobody else has read this change.

**What stays true for users.** Two counts that were both queued under release 0.1 still add up with no conflict. The known issues say so.
