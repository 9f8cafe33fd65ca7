# A box of stock replaced the loose items, if only one side of a partition was a sum

**How it showed.** One side of a partition converted a count to boxes, with `merge: sum`. A new app added a box to 29 items, and the old app read 36.

**Cause.** A remainder was kept only in a slot that has the rule itself. The old field took its rule from the other side, which has none.

**Fix.** For a write to a sum, the finer number from which its slot was made counts as a sum too. The write shows which side its record is on.

**Test.** The stories "a sum in boxes on one side of a partition" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Such a field keeps two cells. Nodes and devices must upgrade together.

**Review.** In 200 random histories of 40 additions, three tablets counted in boxes and in crates on that side of the partition. They raced, and half of their writes were on top of a pending edit. The old app read the exact total after each, with no conflict. We did not move a record between the sides meanwhile.

**Review.** The story fails without the fix. We put the sum on the other side of the partition, and in half the runs converted the boxes to crates in a third version. In 4,000 random stories of three tablets that add offline, the old app read the exact total, and there was no conflict. That was in Go alone.
