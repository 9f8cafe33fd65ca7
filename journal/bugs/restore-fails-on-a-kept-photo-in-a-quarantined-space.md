# A restore failed on a quarantined space, although no erasure was due

**Found by** an independent test of the later fixes.

**How it showed.** It said that the erasures were not in force.

**Cause.** Since [kept files are held](restore-erases-a-photo-that-another-record-names.md), a restore held each of them, which a quarantined space refuses.

**Fix.** Nothing is held unless an erasure is due. With one that is, such a restore still fails, and says so.

**Test.** `lab/bugs/kept-photos.test.js`, which failed without the fix.

**Cost.** None.
