# The checker forgot who had added which words when it worked out a device's read

**How it showed.** With `--moves --nodes 3 --faults 33 --rate 600`, seeds 5 and 18 each failed P2 and P6 on one read by a device with a backlog. In seed 5 a set had one more member than the checker allowed, and in seed 18 a text had one more word.
The second report named another field, because the checker explains a read by the state with all of the device's edits, and this device rightly hid some.

**Cause.** The devices were right. We played the log and the pending edits of seed 18 through both the real translator and the reference, and they parted at a write that took back a word which an unseen colleague had added too.
Whether such a write continues its author's last one depends on the record's *shares*, which say who added what. The checker applies pending edits in a layer over the log's state, and that layer copied a record's cells but not its shares.

**Fix.** A layer also copies the shares, the additions and the strays. Both recorded histories then pass, unchanged.

**Test.** `TestPendingEditsMergeInALayerAsTheyDoInTheLog` in `lab/history/reference/layer_test.go`. It has a text only, so the history of seed 5 is all that shows the fix for sets.

**Cost.** None to the product. The checker copies a little more for each read.

**Review.** The test fails without the fix. So does the recorded history of seed 9301 (`--moves --nodes 3 --faults 12 --rate 600`), on one read of a text, and it passes with the fix and no other change. That device was right too.
A share holds no pointer and an addition's words are copied, so a layer cannot change the space under it. All that a layer still lacks is `writers`, which decides conflicts and no value.
We added `TestRandomEditsMergeInALayerAsTheyDoInTheLog`, in which three authors change a text and a set, and the log is cut at every edit. It fails without the fix, on a text. With the fix 500 stories passed, and it keeps 60.
