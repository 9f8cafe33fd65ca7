# A full storage never sent its edits or photos

**How it showed.** With SQLite full of 11,182 edits, only 4,096 reached the server. In Chromium, photos that filled the quota were
never sent.

**Cause.** To record a verdict takes room, and the failure ended the connection. Photos waited for those verdicts.

**Fix.** The device keeps a reserve of 1 MiB that new edits and files may not use. It is a part among the files, which Chromium
lets a site delete even over its quota. If that is not enough, the connection gives up, in turn, the caches, large batches, the
applied edits that are kept for a restore, and its feeds. Last, it goes on pushing without recording verdicts, since the server
decides each edit once. In a full storage files do not wait for verdicts. The Go client got [its reserve](go-full-storage-never-drains.md)
later.

**Test.** "a storage that is full of pending edits drains" and "edits reach the server even if the storage can record nothing at
all" in `js/client/test/storage/damage.test.ts`, and "photos that fill the storage are all sent" in
`js/client/test/files.test.ts`.

**Cost.** Each store takes 1 MiB more, and edits are refused that much sooner. A device that syncs with a full storage may lose
its copies of acknowledged edits, which matter only after a restore. The limit on the size of the SDK rose from 84,500 to 105,000
bytes, for this and the other fixes to devices.

**Review.** In Chromium, 5,801 edits that filled a quota of 4 MB all drained. New edits were then refused with `storage`, after a reload too, since the browser still counted more than 4 MB: see [drained-quota-refuses-edits](drained-quota-refuses-edits.md). Damage where the reserve is kept made every edit fail: see [damaged-files-table-blocks-edits](damaged-files-table-blocks-edits.md).
