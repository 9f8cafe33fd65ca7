# Offline edits wrote ten times as much to SQLite

**Found by** an independent test of the fixes to the clients.

**How it showed.** 1,000 small edits wrote 290 MB, against 25 MB in release 0.2, as Linux counts a process's writes.

**Cause.** Each commit that added a page first wrote 1.3 MB to show that the disk had room.

**Fix.** The file grows by at least 32 pages, and later commits use the free ones. To remember the last proof would be simpler, but another app may take that room at any time.

**Test.** [side-files.test.ts](../../js/client/test/storage/side-files.test.ts).

**Cost.** The file is up to 128 KB larger, and a disk counts as full that much sooner.
