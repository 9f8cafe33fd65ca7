# After the upgrade from 0.2, an addition of 1 turned 135 into 244

**Found by** an independent test of upgrades.

**How it showed.** In 0.2 a formula was amended, a sum stayed at 27, and Ana typed 135. Her next increment, on the new release, gave 244 and a conflict.

**Cause.** By reading, an earlier fix had made repairs cover formulas, even for amendments that 0.2 had finished. The next write replayed the record, and added her correction as a difference.

**Fix.** [A repair no longer starts such a sum again](amendment-after-the-upgrade-changes-a-sum-of-0.2.md).

**Test.** "but it leaves a figure that somebody has typed since" in `spec/vectors/lenses/sums.yaml`.
