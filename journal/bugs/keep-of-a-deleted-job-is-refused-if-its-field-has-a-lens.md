# A keep of a deleted job was refused after a restore if its field had a lens

**Found by** an independent test of the core, by a model. Release 0.4 has it too.

**How it showed.** Ana changed an address that a `merge` had made, while Bo deleted the job, and her side was kept. After a restore they returned in the other order. The keep was rejected as `conflict_closed`, and the job was deleted again.

**Cause.** The lost side has the write as it was made if that comes second, and the claimed parts if the delete does. So the digests differed.

**Fix.** A settlement from before a restore ignores the digest of a conflict over a deleted record. To keep that side only undeletes the record, whatever the side shows.

**Test.** `TestAJobIsKeptAgainIfItsHiddenWorkHasALens` in `model/resolve`.

**Cost.** None.
