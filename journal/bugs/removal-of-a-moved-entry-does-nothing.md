# A program's removal of an entry that had moved did nothing, and nobody was told

**Found by** a review of the fixes to forms.

**How it showed.** The office moved an entry to another job. A program then saved the first job without it, with a base that had it. The entry stayed, with no conflict.

**Cause.** An entry that was no longer in the list was taken as removed already.

**Fix.** It is deleted where it is, with a conflict for the mover, as for an offline device. That is not done if the entry has never moved or the list has had a copy of it, since programs copy records with their entries' ids. Nor is it if the same writer moved it.

**Test.** [form-saves.test.js](../../lab/bugs/form-saves.test.js) and the Go client's [hidden_values_test.go](../../client/hidden_values_test.go).

**Cost.** None.
