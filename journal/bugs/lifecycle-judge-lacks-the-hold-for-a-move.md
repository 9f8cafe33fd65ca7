# The check of a record's life failed on a hold that it did not know

**Who found it.** An independent test of the fixes to restores, by a model.

**How it showed.** `lab/checks/lifecycle/run.test.ts` failed in 3 runs of 3, with "a rejection has no ground" for a contractor's edits.

**Cause.** A contractor's edit to a job whose move a restore has undone was rejected as `forbidden`. [It is now held](work-is-rejected-before-its-job-has-moved-again.md) as `record_missing`, and the judge knew only the first code.

**Fix.** The judge accepts that hold on the same ground, and a narrower one: the device is a contractor's, a restore may have undone the job's move, the reason says that the job has yet to be moved, and the device does not show the record. The game's seed, workload and limits are unchanged. The change to the product was another author's.

**Test.** "an edit may await a move only if a restore has taken its job from a contractor", in `lab/checks/lifecycle/judge.test.ts`.
