# A held edit loses its key of a map, and nobody is told

**Found by** an independent test of the fixes to merging.

**How it showed.** Ana's new key was held. Bo and then Ana wrote the map. Her first edit was then applied without its key, and with no conflict.

**Cause.** It gave way to her own later write, which counts as having seen it. The replay in turn found that it had lost to Bo, but that was reported only after a restore.

**Fix.** A held write that loses in the replay has a conflict, whose lost side is the present value with its change.

**Test.** `TestAHeldKeyIsNotLostInSilenceBehindAColleagueAndItsAuthor` in `model/resolve/turns_test.go`.

**Cost.** None.
