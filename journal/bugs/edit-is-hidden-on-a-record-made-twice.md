# A device hides its pending edit to a record that has been made again after two restores

**How it showed.** In the promise check's run of restores, with seed 9874, as P1. For three seconds a device did not show its own edit to a drug, which the server then applied.

**Cause.** The record that the edit named was lost for good. A colleague's create had made another after the first restore, and was sent again after a later one. Such a record takes the edits from any epoch but the one in which it had been made, yet [its mark](edit-to-a-remade-record-is-hidden.md) said that it took none.

**Fix.** It now gets the mark. If two records had the id in one epoch, [the later says that it is a successor](unacknowledged-create-takes-a-namesakes-edits.md), so a device still shows neither's edits on the other.

**Test.** `TestARecordThatHasBeenMadeAgainTwiceSaysThatItTakesAnEditFromAnotherHistory` in `internal/shard/space/remade_test.go`.

**Cost.** None.

**Review.** A second reader compared the mark with the server's verdict for 60 hand-made pairs of a create and an edit, which varied the epochs and the positions read. The mark never hid an edit that the server applied.
In six pairs it allowed one that the server rejected. In each, the two epochs were the same or one was "several", and neither write said that its record was a successor. Whether real devices can send such a pair was not tried.
