# Two recounts of 12 made a stock of 500 read -476, and nobody was told

**Found by** an independent test of the limits that the documents admitted.

**How it showed.** Ana and Bo each typed 12 over a sum of 500, offline. It read -476, with no conflict.

**Cause.** Each assignment took away 488, and its base was explained by its cursor.

**Fix.** An assignment that takes a sum below zero, with the help of an unseen write, has a conflict that offers the typed figure (`mayBeRecount` in `model/resolve/field/sum.go`). We did not make every race of two typed figures a conflict, since two forms that each add a few parts are what the setting is for. At first any overdraft counted. The fleet then had many conflicts, as two people who each take the last part would, so the figure must now fall by more than 10. Two recounts that are smaller, or stay above zero, still add up. Their edits are exactly those of two withdrawals.

**Test.** The story "Two people type figures over one sum" in `spec/vectors/lenses/sums.yaml`. A test in `internal/ops/revert` had demanded that there be no conflict, and now demands one. The national fleet types random figures over a sum, so its judge now allows this doubt too.

**Cost.** A real overdraft by a large typed withdrawal is a conflict too.
