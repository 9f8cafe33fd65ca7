# An addition counts twice after a restore, if its field had no value in the backup

**How it showed.** In the promise check's run of restores, with seed 8121, six sums were too large after devices had sent their lost edits again. Bo adds 5 to a field that has
no value in the backup. Ana sees that, and adds 1 offline. After the restore the field reads 6, and not 1. Once Bo has called `resend()` it reads 11. A text has Bo's words twice. Nobody is told.

**Cause.** A write merges with an empty field only if it says that it is on top of a pending edit, since its base is otherwise known to be the field's value. A restore breaks that: the base may show a write that was lost.

**Fix.** On hearing of a restore, the SDK and the Go client mark each pending update as being on top, and the SDK does so for a lost edit that it sends again. Each then makes only its own change. The case now reads 6, and " badly leaks": each word is there once, in the order in which the two edits reached the restored cluster. The first test of this bug took the leading space for a third word.

**Test.** "an addition counts once if a restore loses the only write that it was made on top of" in `js/client/test/operations.test.ts`, and `TestAfterARestoreAPendingUpdateMakesOnlyItsOwnChange` in `client/queue_test.go`.

**Cost.** Two bytes for each such op, and the bases of its arrays and maps are sent.

**Review.** The tests fail if any one of the three calls is taken out. On a real node I tried sums with and without a default, a text, a set, a list and a sum behind a lens, with three devices on two versions, the lost edit sent again first or last, and two pending edits across a relaunch. Each change counted once. The first test's count of words was wrong, as said above: it split " badly leaks" at each space. The leading space is Ana's own, and the order is the same if the backup had a text. An HTTP writer [still had the bug](http-write-takes-in-lost-addition.md), which is now fixed.
