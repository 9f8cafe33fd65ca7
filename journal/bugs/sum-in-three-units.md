# A sum in three units lost its remainder if an addition happened to fill the largest

**How it showed.** Crates became boxes, and boxes became units. An addition of boxes that came to whole crates raced with others. The loose units were dropped, and there was a conflict.

**Cause.** The fold merged the coarsest slot first. That seemed harmless for a round number, and the finest slot could then no longer be changed.

**Fix.** If a sum loses something when it is merged at all of the other slots, the fold tries each of them alone.

**Test.** The story "a sum in three units" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play. `TestEveryMergingEditDoesWhatItsAuthorMeant` in `model/lens/intent_rules_test.go` found it.

**Cost.** A few more runs of the lenses, in a merge that would otherwise have been a conflict.

**Review.** With the fold no longer trying each slot alone, `TestEveryAdditionInPacksKeepsTheLooseItems` fails. The story then still passes, since [remainders are now also put back](loose-items-on-both-sides-of-boxes.md). Three units that are not in order of size did lose a remainder, which is that bug.
