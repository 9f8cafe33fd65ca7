# A late writer who overwrites work on a moved job is not told

**Found by** an independent test of the documents' limits.

**How it showed.** Ana's offline edit followed a job to Bo's crew, and replaced his status. Only Bo had a conflict.

**Cause.** Notices were sent only to the space of the lost edit.

**Fix.** The space of the winning edit gets one too, without the loser's name.

**Test.** `lab/bugs/moves-and-repeats.test.js`.

**Cost.** One more entry in that space's log. The notice stays on her device until she dismisses it.
