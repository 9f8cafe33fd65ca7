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

## A second reading

A model that wrote neither the core nor these changes compared each row with the differences in the tests.

The first five rows and those on kept edits, entities and fields are stricter than before. To delete the old file store keeps the two tests of erasing again on the path that they were written for.

The last row gives an admin less than release 0.1 did. The forbidden edits of a colleague who has only ever been able to read are no longer listed. No work is lost: the server never kept those edits' content, and her device keeps them and tells her.

One test had been missed. "Every version agrees on a customer whose delete races…", in `operations.test.ts`, still expected no rejection. It now demands `record_in_use`, and the same records.
