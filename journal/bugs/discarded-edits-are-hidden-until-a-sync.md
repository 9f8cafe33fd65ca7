# A browser that was over its quota can hide its own applied edits until it syncs

**Now stated as a limit.** See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** It is the price of [the fix that lets such a browser sync again](download-rewrites-a-full-queue.md). The app is closed after the SDK has deleted its applied edits, and before it has stored the records that hold them.
The next launch shows those records without the edits, against P2 and P6, until it has synced. The server has them all.

**Cause.** Over its quota, Chromium commits only transactions that write nothing. So the edits must go before anything can take their place.

**Fix.** None yet, and none is possible within the quota. The first transaction that such a site commits can only delete. Once the reserve, the caches and the edits kept for a restore have gone, all that it can delete is something that is on show,
and the app may be closed before the next transaction. The only other course is to delete nothing, which is the old bug.
We first tried to keep the edits until one small transaction could replace them, and Chromium still hung in 6 of the first 26 runs. To delete fewer edits, or to wait until the feed is in memory, would only make the case rarer, and the second never ends on short connections.

What has been fixed is that the next launch did not always know. The note that its records may be old was a write, which such a site refuses. The SDK now deletes a marker in the same transaction as the edits, and writes it again with the records.
A launch that misses the marker says so in `db.details.storage` until each space has caught up.

**Why the old bug was worse.** It struck 5 of 40 devices that had filled their quota, and lasted: they never caught up, and never saved another edit. This one needs the same state, and then the app to be closed before the records are stored.
The server has every edit, the app is told, new edits are saved, and the next sync ends it. The harm that remains is a user who ignores the warning, and enters the same work again.

**Test.** "show at the next launch, although their download has not fitted" in `js/client/test/storage/damage.test.ts`, which is expected to fail. "are known to be lacking at the next launch, even if nothing could be written" is beside it.

**Cost.** One more row in a device's store. After such a launch the warning names all of its spaces.
