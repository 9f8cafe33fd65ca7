# One flipped bit in SQLite's journal dropped twenty saved edits without a word

**Found by** an independent test of what the SDK assumes about SQLite.

**How it showed.** An app saved 20 edits and was killed, and one bit of its `-wal` file flipped. The next launch had none of them, and reported no damage.

**Cause.** SQLite takes a frame with a bad checksum for the end of its journal.

**Fix.** Each commit is followed by a checkpoint before it is reported, so no saved edit is only in the journal. To read the journal ourselves would not have worked on Expo, whose driver cannot reach the file. If another process is reading just then, the checkpoint comes after that read.

**Test.** [damage.test.ts](../../js/client/test/storage/damage.test.ts), "a flipped bit in the journal…".

**Cost.** Three syncs of the disk for each commit, in place of one. Together with the lock of a repair and the test for room, a small commit took 3.4 to 4.5 ms against 0.5 to 0.9, and 1 MiB of a photo 28 to 31 ms against 7 to 8. Those are three alternating runs on a busy machine.
