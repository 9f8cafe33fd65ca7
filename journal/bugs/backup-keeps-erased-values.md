# A slow backup kept erased values on a node past the hour

**How it showed.** By reading. While a node sent a shard to a backup, its store kept every table as it was when that began.

**Cause.** A part of a backup was of one moment, although only each space has to be.

**Fix.** A part is written a space at a time. Once it has outlasted an erasure by a quarter of `--erase-within`, it takes the spaces that are left from a later moment. A move between the two moments is mended as one between two shards is.
If one [group](backup-splits-a-group.md) takes so long that the values have stayed for three quarters, the backup fails and says why.

**Test.** `TestASlowBackupTakesEachSpaceFromOneMomentAndKeepsNoErasedValues` and `TestABackupFailsRatherThanKeepErasedValuesPastTheHour` in `internal/shard/space/transfer_test.go`.

**Cost.** A backup looks for each kind of row in each space. While erasures go on, a full space of 4 GiB needs a link that carries it in half an hour.

**Review.** Both tests fail if a moment never grows old. A record that moved between the two moments of one part was restored to one space, whichever space came first, and a backup that would go on after a split failed. Both are now tests. But [a group could be taken from two moments](backup-splits-a-group.md), and [values that had left the node were kept](copy-keeps-values-that-have-left.md).
