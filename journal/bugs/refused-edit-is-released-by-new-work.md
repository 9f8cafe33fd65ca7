# A refused edit took effect after its user had done the work again

**Who found it.** An independent test of the fix to [offline work that is refused before its assignment returns](offline-work-is-refused-before-its-assignment-returns.md), by a model. No release has it.

**How it showed.** Cy closed a job offline and added 30 minutes. The job had no permit, so a rule would have refused that in any case, but the cluster had been restored, and the edit was held. She dismissed it, got a permit, and entered her work again. When the job moved to the archive, the held edit was applied too, and the job had 60 minutes. Any other device's return did the same. Release 0.4 has 30.

**Cause.** The edit is held for what may return, but was judged against the record as it had come to be. New work could satisfy the rule without waking the edit, which then took effect at some later time.

**Fix.** A pending edit that a rule has refused is refused for good, at its next try, if its records or their parents have had work since the hold that was made after the restore. Its user can still retry it. The space that keeps the edit says that a rule had refused it, in a later field of the request which a node of release 0.4 ignores.

**Options.** To wake the edit at every new write would apply it as soon as the permit comes, but costs every write, and applies what its user has dismissed. To wake it only for returns leaves the same story with a colleague's tablet in place of the move. To end the hold only for later work by the same user misses a colleague who enters the work for her.

**Test.** `TestRefusedOfflineWorkIsNotReleasedByNewWork` in `internal/ops/backup`.

**Cost.** If somebody changes the job between a technician's return and her dispatcher's, her pending work needs a retry, as in release 0.4.

**Second fix.** New work on any other record went unnoticed. A job was closed offline while a photo lacked the caption that a rule demands, somebody added the caption after the restore, and the next return closed the job.
The leader now notes each record that the rules and the guards read for such an edit, and looks for new work in those too before it applies it. `TestRefusedOfflineWorkIsNotReleasedByNewWorkOnAChild` shows it.
A child that had been erased or had left the space was no longer there to be read, which took [a third fix](refused-edit-passes-once-its-child-has-gone.md).
