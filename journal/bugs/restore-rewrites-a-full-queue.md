# After a restore, a device with a nearly full storage never sent its backlog

**How it showed.** By looking for [the same mistake](download-rewrites-a-full-queue.md) elsewhere, and then in a test. A device had 3 MB of pending edits and 150 KB of room when the cluster was restored from a backup.
It heard of the restore on every connection, could never record that, and so never sent an edit.

**Cause.** A restore changes what each queued edit has seen. The SDK wrote them all again in one transaction, and a browser needs room for all that a transaction writes.

**Fix.** If that transaction finds no room, the SDK first changes the edits a few at a time. To change one twice does no harm, so a device that is closed meanwhile carries on at its next connection.

**Test.** "a backlog is sent after a restore, although the storage has no room for it twice" in `js/client/test/sync.test.ts`.

**Cost.** None. A device that can write nothing at all still keeps its edits, and says that it is full, until it has room to record the restore.

**Review.** With 20 KB of room, two devices sent 400 additions to a restored node, and showed the exact sum throughout. Those that were over their quota [sent nothing](restore-stops-a-device-with-no-room.md), which has its own entry.
