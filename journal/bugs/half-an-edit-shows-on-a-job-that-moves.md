# A device shows half of its edit to a job that moves

**How it showed.** In two runs of restores with seed 9050, on commits 078db5ca and b7575bcd. Each edit of that check changes a job and gives it a child, its mark. For up to eight seconds, a device showed a change without its mark. In the second run the job had moved three times since the edit. The final states were right, and the records were not kept.

**Cause.** In all likelihood it is [a new child that went from an old copy of its parent](forwarded-edit-leaves-a-stale-copy.md), which takes just three moves. Commit f1d2a715 fixed that, and both runs were before it.
We gave that bug's test a change to the job in the same edit, and undid that commit. The device then showed the change without the child, as in the runs. With the commit it shows both.
That is a match of the story and the symptom, and not a trace: the seed did not show it again, with or without `--skip own`. Neither did two runs on code from before that commit, in which most edits were to jobs that move.

**Fix.** That commit. Nothing more was needed for this story.

**Test.** "a new photo stays on an old copy of its job, when both have come home and left again" in `js/client/test/moves.test.ts`, which now asks for both halves.

**Cost.** None.
