# The download of a part lacked children

**Found by** an independent test of [the speed work](../independent-test-of-the-speed-work.md), by a model, which read the second fix of [a download that started again](download-of-a-part-starts-again.md). No release had it.

**How it showed.** A tablet's first download took several connections. After the first, the office edited her jobs and the space was folded. The leader restarted, served the second, and died. The deputy served the rest.
The tablet then said that it was synced, with 1,000 jobs and none of their 1,000 readings. On three real nodes that happened in two runs of two. It did not without the edits, on release 0.4, or with the fix.

**Cause.** Pages leave out the records that have changed since the download began, and a round sends those. That is right only while every index agrees on what has changed.
A new index cannot tell whether a child has left and come back with its parent, so it took everything below a changed record to have changed. The deputy's older index knew that the readings had not, so its round had none.

**Fix.** A record that is only guessed to have changed goes in the pages as well as in the round. It has had no step, so it is as it was when the download began.

**Tests.** `TestADownloadThatGoesBackToAnOlderIndexLacksNoChildren`. `TestDownloadsThatOutlastTheirIndexesAgreeWithAFilterOfTheWhole` had one replica, so its indexes only ever got newer. It now plays each history with two as well. In a trial of 100 such histories, 9 failed without the fix.

**Cost.** Such a download may bring those children twice.

**Review.** A model that had not written this read it, and played random histories of scoped devices on three real nodes, with faults, splits and brief connections. Every device ended with the records that the rules give it. The changed test still plays all that it did with one leader.
