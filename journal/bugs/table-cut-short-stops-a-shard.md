# A table that was cut short stopped its shard

**Found** by an independent test of disks, by a model. Release 0.3 has it too.

**How it showed.** A table of a leader's state store lost its second half. Edits failed with "EOF" at every node, and the damaged node went on leading.

**Cause.** A read beyond the end of an open table gives `io.EOF`, which was not counted as damage.

**Fix.** The store's file system reports a short read of a table as corruption, so the replica is rebuilt. To count `io.EOF` as damage wherever errors are classified was rejected, since other errors pass there too, and a compaction would not have been covered.

**Test.** `TestATableThatIsCutShortWhileItIsOpenIsDamaged` in `internal/shard/store`.

**Cost.** None.
