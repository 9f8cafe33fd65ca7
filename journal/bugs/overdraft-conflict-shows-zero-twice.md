# The conflict over an overdraft showed 0 on both sides, and a keep did not mend the sum

**Found by** the promise check's run of clashes, in episode 205.

**How it showed.** There are 29 items, which a newer version shows as 2 boxes of 12. Ana takes 12 items, and Bo types 0 boxes without seeing that. The sum is -7 items, which is 0 boxes. Every version showed a conflict of 0 against 0. To keep the lost side closed it, and left -7.

**Cause.** The conflict had both sides in the writer's units, which cannot tell them apart.

**Fix.** If the total reads as the typed figure in those units, the sides are in the units in which the difference was added. We did not drop the conflict, since older apps do show a total that nobody meant. The judge still wants a total below zero, and now reads it in items, where it had used the writer's units.

**Test.** "A recount takes a sum below zero by less than one of its author's units" in [sums.yaml](../../spec/vectors/lenses/sums.yaml). All three vectors fail without the fix.

**Cost.** None. An app that has only boxes still shows 0 on both sides, but its keep now gives 0 items.
