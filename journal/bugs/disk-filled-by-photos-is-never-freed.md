# A tablet that its own photos had filled could never free them

**Found by** an independent test of devices.

**How it showed.** The server got every edit and photo, but the device could record none of that and delete nothing.

**Cause.** A commit needs room only in SQLite's journal. Once the main file could not grow to take it, the journal could neither grow nor start again. The tests had bounded only the main file.

**Fix.** A transaction that adds pages first writes as many, and 1.25 MiB more, to an attached database, and takes them back. So the checkpoint fits, and so does the journal of a later deletion. The reserve is deleted without being overwritten. A plain file as ballast was passed over, since Expo's driver cannot make one. At first, damage to the attached database failed every commit that grew the file, so it is now checked before use. Another app can still take the room, and photos then cannot be deleted until about 1 MiB is free.

**Test.** [full-disk.test.ts](../../js/client/test/storage/full-disk.test.ts), on a real file system of 16 MB.

**Cost.** A commit that grows the file also writes that much to the page cache, with no sync. [The figures](flipped-bit-in-wal-drops-edits-untold.md) include it.
