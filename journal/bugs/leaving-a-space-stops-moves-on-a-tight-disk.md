# After leaving a space, a device with a tight disk cannot move records

**Found by** an independent test of the fixes to the clients.

**How it showed.** A tablet with a store of 8 MB and 4 MB free left a small space. Each move then failed with `storage`.

**Cause.** A move syncs first, and a sync fails until the store has been rewritten without the values that have left it.

**Fix.** A move waits for verdicts and changes, and not for that rewrite. By its code the Go client had the same fault, and has the same fix.

**Test.** `js/client/test/portals.test.ts`. The Go client has no test of this.

**Cost.** None.
