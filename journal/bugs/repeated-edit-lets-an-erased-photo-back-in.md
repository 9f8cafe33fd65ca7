# An edit that was sent again let an erased photo back in

**Found by** an independent test of the core.

**How it showed.** One late edit changed two moved jobs, and gave the second a photo. Its verdict was lost, and the second job was erased. The tablet sent the edit again and uploaded the photo, which was then served for good.

**Cause.** A space opens its row for each file of an edit that it sends on, unless the edit's first record is erased. The repeat was answered from its receipt, so nothing erased the file again.

**Fix.** The space leaves out the files of each op on an erased record.

**Test.** [repeated-edit-after-an-erasure.test.js](../../lab/bugs/repeated-edit-after-an-erasure.test.js).

**Cost.** None.
