# A full device with a damaged name cannot open its store

**Who found it.** An independent test of the fix to damaged names in SQLite's index, by a model. Release 0.4 does not have it.

**How it showed.** A tablet had 300 unsent edits, one flipped bit in a key, and a full disk. `open` failed, so it showed and sent nothing. Release 0.4 opened, and sent 151 or 299, as the bit fell.

**Cause.** [Mending](flipped-bit-in-a-queued-edits-key-goes-unnoticed.md) copies the small rows, and the load failed with it.

**Fix.** With no room, the load does without that index, and takes each name from its row's line. That tablet now sends all 300. The first load that has room mends the names.

**Test.** "a full disk gives every edit although it cannot mend a name" in [names.test.ts](../../js/client/test/storage/names.test.ts).

**Cost.** Such a load scans the small rows once for every 64 of them. Until the names are mended, writes still use the damaged index, as they did in 0.4, and the app is not told of the damage.
