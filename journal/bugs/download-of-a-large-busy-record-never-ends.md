# A device on brief connections never finishes downloading a large record that keeps being folded

**Found by** an independent test of the core.

**How it showed.** A new tablet's link had 128 kbit/s, and dropped every 2 s. Its space had one record of 300 KB. Every 12 s a small field of that changed, and an unrelated erasure made the space fold. After 170 s and 81 connections the tablet had nothing.

**Cause.** A device continues a frame only if it is sent the same bytes again. A download that keeps losing its frames is sent in slices, but a slice has at least one whole record, and each fold changed that.

**Fix.** Sliced pulls go to the shard's leader. If an answer ends in a large record, the leader keeps it, and gives the same pull the same answer until nobody has asked for a minute. That is as right as an answer that was slow to arrive, since the log follows it. The answer is dropped if one of its records, or any field, is erased. The tablet then synced in 47 s.

The first version dropped the answer for any erasure in its range of keys. The last page's range has no end, so the script's unrelated erasure still started the record again.

**Test.** `TestALargeRecordKeepsItsBytesThroughFoldsUntilItIsErased` in `internal/shard/machine`.

**Cost.** Up to 64 MiB on each node. Beyond that, further downloads go on as before until there is room. A change of leader starts the record again.
