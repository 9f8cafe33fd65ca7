# An older backup's restore set aside an edit that a newer one had kept

**Found by** an independent test of the fixes. The fix that keeps damage aside across an older backup had caused it.

**How it showed.** An edit followed its job to a busier space between two backups. The newer was restored with `--set-aside`, and then the older. The edit was rejected as `restored`, and kept. Its test then showed the reverse too: if the old space was the busier, damage that had been set aside returned in silence.

**Cause.** `SetAside.mayHave` compared a position in the new space with the head of the old.

**Fix.** An order also lists each record that has moved, with the head of the space in which its backup has it. Positions rise along a record's life, so that head divides its edits wherever they were applied. The entries have the form of those for spaces. To have devices name the space would have changed the protocol, and left out the SDKs of release 0.2.

**Test.** `TestAnOlderBackupSetsAsideAnEditThatFollowedItsJobOnlyIfTheNewerDid` in [lasting_test.go](../../internal/ops/backup/lasting_test.go). Both of its cases fail without the fix.

**Cost.** An order takes 26 bytes more for each moved record. It lists at most 10,000, and none if it would then take over half of the room that orders have left. The bug remains for a record that is not listed.

**Since release 0.4,** [an order covers whole epochs](../set-aside-covers-whole-epochs.md). This fix is deleted, damage cannot return, and the tests demand that the good edits are handed back.
