# On a full disk, the app could not open to send its edits

**Found by** an independent test of devices.

**How it showed.** Other apps filled the disk while the app was closed. Every `open` failed with "disk I/O error".

**Cause.** SQLite makes an index of 32 KB beside the file, by which connections share it.

**Fix.** After that error the SDK opens the file for itself alone, and SQLite keeps the index in memory.

**Test.** [full-disk.test.ts](../../js/client/test/storage/full-disk.test.ts).

**Cost.** No other process can open the file until that database is closed.
