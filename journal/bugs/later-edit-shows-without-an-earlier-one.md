# A device shows a later edit without an earlier one, while a job moves

**Who found it.** [An independent check of release 0.4](../independent-check-of-release-04.md#a-later-edit-shows-without-an-earlier-one), by a model, in one of 7,098 reads.

**How it shows.** In [the script](../../lab/open/admitted/later-edit-shows-without-an-earlier-one-while-a-job-moves.mjs), Ana gives a job and then a permit the same rising number, while the job moves between two spaces about 15 times a second. Tablets that follow both spaces keep reconnecting. In five of seven runs on one node, they showed the permit ahead of the job, in 3 to 12 of about 5,000 looks. With no moves they never did. This breaks P5.

**The cause** is not traced. In the first sighting, the job's edit was logged in its new space, and the later edit in the old one, before the job's departure. So a device that has read the old log just that far has the later edit, and a copy of the job without the earlier. We have not confirmed that the script's cases are of that kind.

**Why it is open.** It could not be repeated until the end of the work on this release, and no fix was tried. Nothing is lost.
