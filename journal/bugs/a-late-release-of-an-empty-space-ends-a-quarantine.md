# A late release of an empty space ended a later quarantine

**Found by** an independent test of [the fix for a paused node](a-paused-node-undoes-a-release.md), by a model. That fix had left the case out on purpose.

**How it showed.** A space with no edit was released through a second node, since the first was paused. It was then written to and quarantined. When the first node woke, the quarantine ended.

**Cause.** Such a release noted no key, for fear of bringing a misspelt space into the list of spaces. But that list has only spaces with a log, so the test of that rule could not fail.

**Fix.** The rule is gone. On real nodes, a cluster that had released a misspelt space restarted, and was backed up and restored. The list of spaces did not have that one afterwards.

**Test.** `TestALateReleaseOfAnEmptySpaceDoesNotEndALaterQuarantine`, which replaces that test.

**Cost.** To release a misspelt space stores one header, as to quarantine it always has.
