# Restore points outlived `--keep` after `--every` was lengthened

**Found by** reading the code, and then by its test.

**How it showed.** After the interval went from 20 minutes to six hours, points were kept for far longer than `--keep`.

**Cause.** A gap far above the median of all gaps is taken for a jump of the clock, and counts as a usual one. The old points kept that median short.

**Fix.** A long gap also counts in full if most of those around it are like it.

**Test.** `TestWhichPointsAFollowerKeeps` in [follow_test.go](../../internal/ops/backup/follow_test.go).

**Cost.** None.
