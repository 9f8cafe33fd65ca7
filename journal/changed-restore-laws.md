# The laws of restores that changed

| Test | Old | New | Reason |
|---|---|---|---|
| The judge of `model/resolve/lifecycle_test.go` | A returning write gives way to a keep that was first applied after it | It stands if it came after the keep's conflict | The keep had given way to it before the restore |
| The same | An op with no first position is later than every returning one | It gives way to one whose author may have read it in the lost history | [It undid their work](returning-edits.md#one-order-for-each-pair) |
| `lab/promises/restores` | No device retried a delete that was rejected as `record_in_use`, and any order of that customer was ground for one | Devices retry it, and it must succeed in the end. The ground must be an earlier order that the retry had not seen | The check accepted the rejection too freely |
| The same | A device's own edit may show without its record only while it has no verdict, or after a retry. A contested create is excused only while it has none | Also between a restore and the next sync, if no sync has finished since it was saved | Verdicts come before the downloads. The view is the one that the check accepted while the edit was pending. This accepts more than the old rule |
| The same | An edit is on a namesake unless its job has the `initial` that its author saw | If its author saw a job that two creates had made, the `initial` of either | They are one record, and a second restore can lose the second create until its device returns (seed 22103) |
| The same | An edit that shows, and is not yet saved, counted as having a verdict in that rule | It counts as pending, as in the rule beside it | It has no verdict (seed 22107) |
| The same | A record with a pending create in a partition is not judged | Nor is one with a pending create through a filter | Either may be bound for `id_taken`, and then does not show (seed 22104) |
| The same | A view must have each item that any of its edits changes | It must have each that one of them adds | A change that returns before the addition is a stray conflict (seed 22107). This accepts more |

The judge still requires one exact value for each field, and a conflict for each loser whom the winner had not seen.
