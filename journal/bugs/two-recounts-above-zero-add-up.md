# Two people who each typed 300 over a sum of 500 got 100, and nobody was told

**Found by** a review of the fix for [two recounts of 12](two-recounts-make-a-sum-negative.md).

**How it showed.** Ana and Bo each typed 300 over 500, offline. The sum read 100, with no conflict.

**Cause.** A recount was suspected only if it took away more than 10, and left the sum below zero.

**Fix.** Every op has said since release 0.2 whether it is an increment, so no format had to change. One typed figure among any increments gives the same total whether it meant a count or a difference. Two typed figures do not. So a typed figure that lowers a sum is in doubt if its author had not seen the last such figure of a colleague, whatever their sizes. The differences still add up, as the guides have always said. The rule about falling below zero stays, without its threshold, since it is all that can be said of a program, which spells both kinds alike.

We weighed three other designs by reasoning. To let the later figure replace the earlier would lose a withdrawal that was typed into a form. To doubt every race of typed figures would put a conflict on the guides' own example, where 10, 12 and 15 give 17, and an app from before the setting has no other way to add. To doubt only equal figures would miss counts of 300 and 298.

So two people who each type 700 over 500 still get 900. Their apps make the same calls as for two additions of 200, which is what the setting is defined to mean.

**Test.** The story "Two people type figures over one sum" in `spec/vectors/lenses/sums.yaml`. `TestEveryEditChangesOneFact` and the fleet's judge now require the conflict, where the judge had only allowed it.

**Cost.** Two withdrawals that race are now a conflict if both were typed, once for each backlog. An app avoids that by calling `increment`. A typed or posted overdraft of 10 or less is a conflict too.

**This fix has been taken back,** since it gave [ordinary withdrawals a conflict](racing-withdrawals-are-a-conflict.md).
An app now [says which it means](../known-bugs/forms.md#proofs), with `recount`.
