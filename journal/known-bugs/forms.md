# Forms, recounts and the sides of conflicts

[Second saves](../second-saves.md) has the design that closes S1 to S7. Each of their tests runs in both clients.

| | Bug | Closed | How | Test |
|---|---|---|---|---|
| S1 | A restored form wipes its user's later values on its new entry | Fixed | The repeat writes nothing | [second-saves](../../lab/bugs/second-saves.test.js) |
| S2 | Retrying a listed part deletes a new row | Fixed | Rows pair by id or value, and never by a guess | The same |
| S3 | A restored form adds its items again | Fixed | Each save leaves a stored note. If that is missing, the record's writers tell, and the save writes nothing or fails | The same, [the law](../../lab/bugs/law-of-saves.test.js), and for missing notes [the SDK's](../../js/client/test/lost-notes.test.ts) and [Go's](../../client/resaves_test.go) |
| S4 | A restored form takes nothing back | Told and kept | It may be a second form, so that part is listed for `retry()` | The same |
| S5 | It cannot clear a field of its entry that a colleague changed | Told and kept | The call fails | [second-saves](../../lab/bugs/second-saves.test.js) |
| S6 | A plain value that a retry put back stays | Fixed | The same entry returns, and the retry has seen its removal, so there is no conflict | The same |
| S7 | A restored form clears a later note | Fixed | As S1 | The same |
| S13 | A deep copy has a conflict over an old hidden value | Told and kept | See the proofs | [copies-of-unknown-age](../../lab/bugs/copies-of-unknown-age.test.js) |
| S14 | `update(id, record)` has a conflict over a colleague's item | Told and kept | See the proofs | The same |
| S18 | Two recounts count as withdrawals | Fixed | `recount`, `Space.Recount`, or no base over HTTP. For `update`, see the proofs | [recounts](../../lab/bugs/recounts.test.js), [Go's](../../client/recount_test.go) |
| S22 | A pending figure shows as a difference after an amendment | Fixed | The write notes the catalog's revision, and shows as the server will decide it | [recounts](../../lab/bugs/recounts.test.js), [Go's](../../client/amended_figure_test.go) |
| N6 | A conflict offers values that neither choice will give | Fixed | The SDK describes it again when its record's values change. The Go client always did | [conflict-follows-its-record](../../lab/bugs/conflict-follows-its-record.test.js), [Go's](../../client/forms_test.go) |

For S22 the plan was to show every older figure as written. But the server adds the difference unless the figure is the true one, or would take the sum below zero.
So 1,010 that is typed over a wrong 1,000 would have shown as 1,010, and then as 110. The device follows the server in both cases.

## Proofs

**S13.** Ana copies a job that shows 1 hour. Bo, on a newer version, changes 60 minutes to 90, which she sees as 1 too. She copies it again. The two copies are equal, and either may come from
an earlier launch. To save 2 hours from the first destroys work that she could not have seen, which must be a conflict. The second makes the same call on the same device. The test checks that the copies are equal, and that `keep` brings Bo's value back.
In Go, the map of a list's entry counts as such a copy.

**S14.** Ana copies a job with no parts, and Bo adds one. Her old copy equals a fresh one from which she has removed his part, so `update(id, copy)` is the same call. The test checks that too. An app avoids the conflict by passing `shown`, or by using a draft.

**S18.** With 500 on show, a count of 300 and a withdrawal of 200 are both `update(id, { count: 300 })`. The test compares their ops. Two withdrawals must give 100, and [a conflict for each such pair was tried and taken back](../bugs/racing-withdrawals-are-a-conflict.md).
So `update` goes on adding its difference, which is what `merge: sum` is defined to mean. An app that has not been changed to call `recount` still gets 100, and no conflict.

## A second reading

We played about 50 written stories and 200 seeded ones in each client, on release 0.3 and on this code. The seeded ones follow 0.3's guide: a form goes on from its saved values, is opened again, or is tied to its record as in React, while values return to earlier ones.
The written ones cover two forms, transactions, rows, unions, and stores that the real clients of 0.3 had written.

| Found | Kind | Now | Test |
|---|---|---|---|
| A new form's withdrawal was dropped as a repeat, if the record had returned to the values of an earlier save and a colleague then took as much. In other fields his change was listed for undoing | A new silent loss | Fixed | [second-saves](../../lab/bugs/second-saves.test.js), and [for rows](../../lab/bugs/forms-that-save-again.test.js) |
| After an upgrade or with other lost notes, a restored form's withdrawal or entry was dropped if a colleague had made an equal one | A new silent loss | Fixed | [The SDK's](../../js/client/test/lost-notes.test.ts) and [Go's](../../client/resaves_test.go) |
| With lost notes, a colleague's new entry was listed for removal if the device had written any entry of that list | New and needless | Fixed | The same |
| A second save of a text that merges kept both saves' words, as in "ga gate", and listed nothing | A silent wrong answer, in 0.3 too | Typing on is fixed, and the rest is told and kept | [second-saves](../../lab/bugs/second-saves.test.js) |
| Two saves from one `Base` in one Go edit added their entry twice | A silent wrong answer, in 0.3 too | Refused | [Go's](../../client/resaves_test.go) |
| A keystroke from the first `shown` cost six times as much | A regression | [Most of it is gone](../second-saves.md#the-rule) | Measured only |

Each of those tests failed before its fix. Listed edits of both clients came through a restore and a move, before and after their retry, and Go's through a full storage. Only the last of those has a test.
Of the seeded stories, one in each client now has a listed edit that 0.3 had not. Its record had returned to earlier values, the app relaunched, and a colleague changed the field. That is the very call of a restored form, so it stays.
Six others in the SDK have lost a needless conflict or listed edit.

**What the rule costs.** Two forms that show equal copies are one form to the device. So if both take 1 from 10, the sum is 9, where 0.3 gave 8 with a conflict. That is row S3 seen from the other side, and an app that means two withdrawals calls `increment`.
With lost notes, an item that a colleague has added to an array is likewise taken for the form's equal one.

A restored form whose sum or merging text a colleague has changed since its save makes its change again, and has its value listed. The record may have been back at the form's first values meanwhile, so a new form makes the same call. That case of S3 is told and kept.

**Open at first, and [since refused](../equal-forms.md#saves-that-left-no-trace).** A restored form repeats a save of which no trace is left, such as [a held one whose note an erasure has blanked](../../lab/bugs/held-saves.test.js). The record then shows the form's first values, so a new form makes the same call.
To refuse both would keep a user from that field for as long as the hold lasts.

We read the changed tests: moves.test.ts, resaves_test.go, hidden_values_test.go, copies-of-unknown-age, forms-that-save-again and open-forms. Each demands what the new rule gives.
One had become too loose: a sequence of saves in forms-that-save-again ended at any refusal. It now allows only the one that the rule's last row demands.

## Two reads that are equal

We played two separate reads of a sum of 10, each of which then took 1 with `update`. Release 0.3 gives 8 and a conflict, and this release gives 9 and says nothing. Reading again before the second change gives 8 in both.
That is the first row of the rule, and the price of making a repeated save write nothing. But it is a silent difference, so the known issues list it. One way out, not built, is to list the second save of a sum for a retry whenever it writes nothing, at the cost of a listed edit for each idle autosave.
[A later entry](../equal-forms.md) tells how that was built.
