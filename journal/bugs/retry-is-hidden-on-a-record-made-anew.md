# A retry is hidden if its author has made its record anew

**How it showed.** In the review of [an earlier fix](restored-edit-shows-on-a-namesake-here.md), with a scripted server and no restore. Ana's create of a job was rejected, and so were her change to it and its photo. She created the job again, and retried those two.
Neither was shown until the feed had brought it, which offline is for as long as that lasts.

**Cause.** A retry keeps its names, and those were of the rejected create. But the server goes by the id, unless the edit is from before a restore.

**Fix.** The retry of an edit whose record was missing is shown on whichever has the id, as it was before ops had names. It still keeps them for a restore.
That leaves out an edit from before a restore, and one whose `follows` may say that it rests on a create whose id was taken, since the server would reject those again. The Go client has no retries.

**Test.** "a retry shows on the job that its author has made in place of a rejected one" in `js/client/test/restores.test.ts`.

**Cost.** One more field in such an edit.

**Review.** The retries also showed after a relaunch, and on a job that a colleague had made. When that job left they went with it, and did not show on its namesake. But [they are still hidden](forbidden-retry-is-hidden.md) if they had been rejected for another reason.
