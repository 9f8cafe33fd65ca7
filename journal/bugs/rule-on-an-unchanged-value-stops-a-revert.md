# A rule on an unchanged value refused an item's move

**Found by** an independent test of [an earlier fix](rule-is-dodged-by-moving-an-item.md), which caused it.

**How it showed.** A visit of 50 hours was older than the rule `valid: hours < 10`. A revert could not give it back to its job.

**Cause.** The move counted as a create for every rule on the list, and a create tests every rule on values.

**Fix.** A rule on values sees a change of parent only if it reads the parent.

**Test.** `TestAnItemThatIsOlderThanARuleOnItsValuesMayChangeParents` in [spellings_test.go](../../model/story/storytest/rulecases/spellings_test.go).

**Cost.** None.
