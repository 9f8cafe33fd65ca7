# A restore lost an edit that release 0.1 had held and applied, and told nobody

**Found by** an independent test of upgrades and restores.

**How it showed.** A rule of 0.1 held Ana's edit, and later released it. This release restored an earlier backup. The edit was gone, and her device listed nothing.

**Cause.** The SDK of 0.1 dropped a held edit once it was applied, and kept only its number, its cursor and hashes of what it wrote.

**Fix.** The converter makes a stub of each such trace, like that of an edit which is too old to keep. After a restore that lacks it, the device and the space list it as `lost`, with its record and its time.

The edit itself cannot return, since neither the backup nor the device has it. The device's copy of the record has only the cells that nobody has replaced since. So an edit that wrote a title which Bo then replaced, and one that wrote any other title, leave the same bytes, and to send the rest would apply a part of an atomic edit.

**Test.** `lab/bugs/upgraded-after-a-restore.test.js`, with backups from before, during and after the hold. The first failed without the fix.

**Cost.** By reasoning, a held edit that the user had dismissed is also listed as `lost`, if a restore lacks it. So nobody is told if 0.1 had dropped the trace, as it did after 1,000 more.
