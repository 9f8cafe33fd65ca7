# A restored Go form of a job that had left dropped the removal of an entry, or wiped an array

**Who found it.** An independent test of the clients and connectors, by a model.

**How it showed.** After a relaunch, a form removed a step of a job that had moved away. The rest of the save was applied, and the step stayed, with nobody told. If the launch had shown the job, but not as the form had it, an addition to an array replaced its items, with a conflict. Release 0.4 has both.

**Cause.** Such a save is made from its Base alone, so it finds no entry to remove and no item to keep. The check that refuses it knew only of arrays. It was also skipped if the launch had any view of the job, although the save uses only a view that fits its Base.

**Fix.** The check runs whenever no view fits, and covers lists. Such a save may add entries at the end, and change the plain fields of those that have ids. Anything else fails as `record_missing`, as every save of a restored SDK form of that job does.
To delete entries by their ids was the other choice. It cannot serve a list of plain values or a reordering, and would reach an entry that a colleague has since given to another record.

**Test.** `TestARestoredFormOfAJobThatHasLeftDropsNoChangeUntold` in [departed_form_test.go](../../client/departed_form_test.go).

**Cost.** The whole save is refused, so the app must tell its user.
