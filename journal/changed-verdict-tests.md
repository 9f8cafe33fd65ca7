# Tests whose expectations changed with the fixes to verdicts, restores and erasure

| Test | Before | Now | Why |
|---|---|---|---|
| `AnOldEditStaysAppliedOnceItsPositionIsForgotten`, now `ARepeatGetsItsPosition...` | Position 0 after 20 later edits | The first position, and after the retention one at or after it | [The edit vanished from its device](verdicts.md) |
| `APushOfManyRunsIsNotProposedAgain` | A repeat could lack its position | The verdicts are equal | The same |
| `EachOpCountsOnce...` | Either op of an edit could be lost in a torn restore | Each counts exactly | [The edit is made whole](half-lost-moves.md#half-of-an-edit) |
| `AWholeSaveMeetsItsWritersHeldEdit` | The held edit won in 5 of 10 cases | The two tests of release 0.1, unchanged | The later save stands again |
| `ARevocationOutlivesARestore`, with nothing left | An expected failure | The token is refused if the backup is six minutes old | [Five minutes are allowed](outliving-a-restore.md) for a planned move |
| `ErasingAgainTakesNoChild...` and `...NoItem...` | The old file store was left where it was | It is deleted before the restore, and the assertions are the same | The restore would now apply those erasures itself |
| `NamingAnotherSpacesRecordIsNoWayIn` | The record's space gave the verdict, and nobody kept the edit | The edit's own space gives it, and keeps the edit. The record's space is still untouched | A restore that undoes a move puts honest edits in this position |
| Two stories of entities in `doubts.yaml` | The delete counted as applied, and was left out | It is rejected as `record_in_use`. The records are as before | Its user was not told |
| `AnErasureSaysThatAFieldIsInsideAnArray` | The erasure was refused | It is refused only while something has the values | [Such a field can be erased](bugs/field-of-item-cannot-be-erased.md) |
| `ForbiddenEditsAreListedFirstAndInPages` | Any subject's were listed | Only those of a subject who has written there, and a stranger's must not be | Any token could fill the list |
