# A device that was full leaves out a retry's item on the word of a change that a restore has lost

**How it showed.** In a review of [the fix for a lost change](lost-change-proves-an-item.md). We played its story on a device that had no room to keep the change once that was applied. There was one saw where there should be two, and nobody was told.

**Cause.** The device stopped trusting a conflict only when it found the winning edit among those that it had kept, and saw that the restored cluster lacked it.

**Fix.** At the news of a restore, it also stops trusting the conflicts in arrays whose winning edits it has not kept. If the download brings such a conflict again, that is proof once more.

**Test.** "so it does if the storage had been too full to keep that change" in `js/client/test/restores.test.ts`.

**Cost.** If the backup has the change but the download does not bring its conflict, such a device adds the item a second time. It does that whenever it lacks proof, since one item too many is not lost work.

**Review.** We played the story with two restores in a row and with a broken link after the download, on a full device and on one with room. The retry added its item each time. We did not try the case under Cost.
