# An amendment opened a conflict over figures that release 0.4 had added up

**Found by** a short run of `make test-upgrade-crews`, as one needless conflict. It was new in 0.5, and was never released.

**How it showed.** Under release 0.4, two people each typed a total into a job's hours, and both differences counted, with no conflict. After the upgrade, the lens of the job's contact was amended. The second of them was then told that she had lost to herself over the hours. To keep her side would have undone her colleague's addition.

**Cause.** Since 0.5, two typed figures that race are a conflict. A repair replays the whole history if anything ties the amended field to the rest, as a delete does. It spared a field only if the replay changed its value. Here the value was the same, so the field took the replay's conflicts, although the specification says that it keeps its own.

The first guesses were the judge, and recent changes to sums. The trace hid the amendment, which is announced only when its command ends, two syncs after the conflict appeared. The judge was right. The story plays alike on a real node of 0.4 that is upgraded.

**Fix.** A repair also spares a field that was not amended, if the replay gives it a new conflict which the former lenses would give it too. A sum whose own lens is amended may still gain such a conflict, since its figures are then decided anew.

**Test.** `TestARepairOpensNoConflictThatOnlyOtherRulesWouldHaveOpened` in `model/resolve`.

**Cost.** The repair of such a record replays its history three times, and not once. Other repairs compare two lists of conflicts.

**Review.** Another model read the change, and played two random stories of 150 records with an amended lens, with and without an upgrade from 0.4. No record was wrong without a conflict, and the counts without an upgrade were those of the code before the fix. Those stories have no typed sums, so they show only that other repairs are unharmed.
