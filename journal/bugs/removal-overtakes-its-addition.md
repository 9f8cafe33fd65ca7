# After a restore, a removal is lost if its addition is sent again later

**How it showed.** One run of restores, with seed 8302, ended with a tag and a word that a colleague had removed. Its record was not kept, and a second run with that seed passed, so the cause of that run is not proved.
This case gives the same result. Bo's addition is applied, but is still in his queue when a restore loses it. Ana has seen it, and her removal is pending. Hers reaches the restored cluster first, and his device then sends the addition again by itself.

**Cause.** A removal names no addition, and leaves no trace if it finds nothing. An addition that is sent again with `resend()` comes back in the same way, but that is a new edit which the app has asked for.

**Fix.** Nobody can tell whether Ana had seen this addition or another, so it stands and is a conflict. A space marks each word or member that an edit from before a restore removes. If such an edit of another device
then adds one, the shard logs the merged value with no base, which overwrites the removal. Both devices are told, and to keep the losing side removes the member again. That covers `resend()` too, and records that move.
It does not cover an HTTP writer, a piece that the two versions spell differently, or a device that sends its own addition again after its own removal.

**Test.** `TestAnAdditionThatComesAfterItsRemovalIsAConflict` in `internal/shard/space/reordered_test.go`. The run of restores now demands that conflict.

**Cost.** Two marks for each such piece, up to 256 pieces of one edit, and they never expire. An addition that meets one is decided alone, with a read of its record. The server does not look at whether the removal found anything,
so it is also a conflict if one device removed "the" and another added it, each in an edit that lived through a restore, or that was made on top of another before its first download. The conflict is listed against each writer that the field's value includes.

**Review.** Its test fails without the marks. By reading, the replicas decide alike: the pieces are sorted, the maps are only looked into, and the read of the record is made only in a command that has been marked as costly.
We found [two gaps](item-removal-overtakes-its-addition.md), which are fixed: the items of a list were left out, and the marks counted against no quota. Also by reading, the remover's own device is not told if somebody who had seen the removal has written the field since. That writer is.
