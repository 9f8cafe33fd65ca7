# Every Go device stopped syncing once a field had been erased

**How it showed.** After any `shapeshift erase field`, each Go device reported `malformed entry of kind "erase"`, and never synced again. That held for new devices too.

**Cause.** The gateway left the erased slots out of the catalog entry that it sent. The TypeScript SDK does not need them. The Go client applies entries with the server's own code, which refuses an erasure of nothing.

**Fix.** The entry is sent with its slots. They are left out of its digest, so that a device which already holds the entry is not taken for one that has seen another history. A device that was stuck carries on with its queue. The other kinds of entry are sent with all that they need, and the Go client handles every frame that the gateway sends.

**Test.** `TestADeviceSyncsAfterEveryKindOfCatalogEntry` in `client/erase_test.go`.

**Cost.** A few bytes in that entry.

**Review.** The case that first showed it was run again. Devices that were online, offline, upgraded and new all synced after the erasure, and again after a relaunch. The slots are set after the digest has been taken, so no digest changes.
