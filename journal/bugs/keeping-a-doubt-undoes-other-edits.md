# To bring back a replaced item undid every other edit by old apps

**How it showed.** An old app added a part, replaced one that had a hidden finding, and added another. The replacement was a conflict. To keep its lost side removed both additions, and to keep the side that had won removed the second.

**Cause.** To keep a side wrote that side's whole array again, and the lost side was the new version's last write, however old.

**Fix.** To keep the lost side takes back only the doubtful write, item by item. To keep the winner writes nothing unless that has been done.

**Test.** `TestToKeepTheLostSideOfADoubtLeavesOtherEdits` in `model/lens/items_test.go`.

**Cost.** None.

**Review.** Its test fails when the fix is taken out of the Go code. The code was read, and no other case was run.
