# A full browser sent all its edits, and then never finished syncing

**How it showed.** In Chromium, some 1,100 to 1,500 edits filled a quota of 4 MB. In 5 of 40 runs on a busy machine, `db.synced()` never resolved. The server had every edit, but hundreds stayed pending,
or else none did and the device still could not catch up. No new edit could be saved.

**Cause.** There were two. An edit leaves the queue once the device has both its verdict and a copy of the space that holds it, and to record either alone writes the edit again. If the first connection
found no room for its feed, the next was sent a download, which marked every queued edit as held in one transaction of 2 to 3 MB. That never fitted, and nor did the verdicts of one push.

And each large commit that Chromium refuses leaves garbage, some of which its compaction never frees. The site then stays over its quota, where Chromium commits only transactions that write nothing.
Every connection tried the same large commits again, and even one that wrote 36 bytes and deleted 1,133 edits was refused.

**Fix.** See `js/client/src/sync/shortage.ts`. Verdicts that find no room are kept in memory, and are recorded in the transaction that brings the copy, which then only deletes the edits.
A connection that follows a starved one does not try to keep edits for a restore, until its queue is empty. If its feed still finds no room, it first deletes from the storage the edits that the server has applied,
which a browser allows over its quota. They stay in memory, and so on show, until the feed brings them. Edits that are rejected or have no verdict are never deleted.

**Test.** The three tests under "edits that the server has applied, and whose verdicts have found no room" in `js/client/test/storage/damage.test.ts`. Each times out without the fix.
"edits that fill the quota are all sent, and more can then be saved" then passed in Chromium 60 times of 60, five at a time on a busy machine.

**Cost.** A site that is over its quota can write nothing until it has deleted something, so no order of writes can keep those edits on disk until their copy is there. If the app is closed in between, which is usually a second or two,
[the next launch shows the records without them](discarded-edits-are-hidden-until-a-sync.md) until it has synced. The server has them all. `db.details.storage` then says that the records may be old.

**Review.** Against a real node, 18 devices each had 400 additions to a sum, and a storage that was nearly full or far over its quota. Some also had rejected edits, or edits to a record that had moved, or were launched again four times. All drained, with the exact sum and every rejection. But [a device that had an applied edit to shed stopped sending](kept-edit-stops-a-full-device.md) while it could write nothing, which is fixed. This was with the tests' model of a quota, and not with a browser.
