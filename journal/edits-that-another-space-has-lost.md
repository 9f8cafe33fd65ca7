# Edits that another space has lost

An edit that follows a moved record leaves its number, or the mark that an admin has applied it, in one space, and its effect in another. A backup copies the two at different moments. An independent test showed that
[a program then gets no gap](bugs/program-gets-no-gap-for-a-lost-late-edit.md), and that [`space reapply` does nothing](bugs/reapply-trusts-a-mark-that-a-restore-has-outdated.md). Only the last option below was built, so there are no figures for the others.

| Option | Why not |
|---|---|
| Copy a shard again until no receipt is ahead of it, as for moves | Moves can be held meanwhile, and late edits cannot. With such edits in both directions a backup would never end. It does nothing for `cluster abandon`, or for backups that exist |
| Compare all receipts in the repair that follows a restore | Every edit of the cluster would wait for a scan of all verdicts |
| Keep the edit in its first space too, and apply it again unasked | That is one more copy for an erasure to find |
| Give a gap at every verdict that is in doubt | Most restores lose none of them, and a program would be sent back over its whole history |
| Forget the receipts from the lost edit on | The later edits that survived would be applied twice |
| Ask when the edit is next needed | This was chosen |

**A program that has kept no edits** answers a gap by giving `next` to a new edit. That number is used, and `number_used` would stop most programs. So other content under such a number gets a second gap, to the true next number.
The space stores how far the program has got, and not that it has been told, since any answer can be lost.

**The PostgreSQL source is left out,** by its writer's name. The first guess was that it had the same bug. It already sends again each batch that followed a record, and it takes the gap's number to mean that the space has lost all later edits and moves.
An earlier number would have made it repeat moves that stand.
