# A late child of an erased job kept its values, after an upgrade from release 0.1

**Who found it.** [The tracing of a failed check of upgrades](upgrade-check-expects-the-same-answers-to-new-requests.md), by a model.

**How it showed.** A job had moved and been erased. A late edit to it reached its former space, and release 0.1 was killed within the next second. After the upgrade, a program created a visit below that job there, and then updated the visit.
Both edits were rejected, but the second stayed among the rejections with its values, for good.

**The cause.** Release 0.1 reserves the id in the former space at once, and lists it there a moment later. The conversion then gives the job an erased seat, but no line in that space's list.
The leader rejects by the seat, and the search for lost children went by the list, so it never took the visit for the child of an erased job.

**The fix.** The search asks the seat too. To mend the conversion would have left the hole in every cluster that an earlier release has converted. It costs one look-up for each parent that a search meets.

**Wrong guesses.** That the job must have been born in a third space, or that its former space must have an erasure of its own. Of eight combinations, only the kill mattered.

**The test** is "a late child of an erased job is erased too" in [the checks against release 0.1](../../lab/upgrade/release.test.mjs).
