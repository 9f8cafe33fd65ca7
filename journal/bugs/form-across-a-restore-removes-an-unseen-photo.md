# A form that is open across a restore removes a colleague's photo in silence

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** After a restore, Bo added a photo that Ana's version cannot show. She synced, and removed its item through a form from before the restore. Nobody had a conflict.

**Cause.** By reasoning, the save claims the newer cursor.

**Fix.** There is none yet.

**Test.** It is in [open-across-restores.test.js](../../lab/bugs/open-across-restores.test.js), and is expected to fail.

**Cost.** None so far.
