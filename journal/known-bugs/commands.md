# The bugs of exports, reverts, webhooks and erasure

The decisions are in [a command that cannot prove its result](../commands-that-cannot-prove.md) and [confirming an erasure](../confirming-an-erasure.md).

| | Bug | Outcome | How | Test |
|---|---|---|---|---|
| R2 | An erasure after a restore takes a colleague's photo | Refused | For the retention it needs `now`, and says why | [erasure-after-a-restore.test.js](../../lab/bugs/erasure-after-a-restore.test.js) |
| R14 | A repeated revert beats an absent colleague | Conflict | She is told, the conflict has her value, and another run puts it back | [revert-after-a-restore.test.js](../../lab/bugs/revert-after-a-restore.test.js) |
| R19 | An old cursor as `seen` drops a change | Fixed | A cursor of another history says nothing. That includes old copies of disks | [feed_cursor_test.go](../../internal/edge/api/feed_cursor_test.go) |
| R20 | `--from-now` repeats earlier edits | Fixed | The state file has the start. One of release 0.3 opens, and never had it | [start_test.go](../../internal/ops/webhook/start_test.go) |
| R31 | An export shows the present once a history has expired | Fixed | It fails, and names the record | [export_moment_test.go](../../internal/edge/api/export_moment_test.go) |
| R34, R35 | An export omits a record, or a formula's child | Fixed | Every link is rewound | [export_moment_test.go](../../internal/edge/api/export_moment_test.go) |
| R36 | An export mixes two lenses | Fixed | It fails before the first such page | [export_moment_test.go](../../internal/edge/api/export_moment_test.go) |
| R37 | Two exports tear one file | Fixed | Each has its own temporary file | [export_test.go](../../internal/ops/cli/export_test.go) |
| R38 | An export fails if an entry changes parents in a move | Refused | The command now gives that reason | [export_test.go](../../internal/edge/api/export_test.go) |
| R39 | An export fails beside a node of 0.2 | Removed | No such node can join, and the fallback is deleted | None |
| R40 | A reverted field stops following its formula | Listed, and the command fails | Each run gives it the formula's present value | [formulas_test.go](../../internal/ops/revert/formulas_test.go) |
| R41 | A sum stays that started from damage | Listed, and the command fails | Its increments are kept | [formulas_test.go](../../internal/ops/revert/formulas_test.go) |
| R42 | A script's word stays in a colleague's text | Listed, and the command fails | The list has the former text | [hidden_damage_test.go](../../internal/ops/revert/hidden_damage_test.go) |
| R43 | A revert omits a sum that lacked a child | Fixed | Any record that has ever been the sum's child counts | [formulas_test.go](../../internal/ops/revert/formulas_test.go) |
| R44 | A revert omits merged damage that has left the log | Fixed | It is listed, unless the space's age shows it to be older | [hidden_damage_test.go](../../internal/ops/revert/hidden_damage_test.go) |
| New | A sum starts offline from damage that is mended before it arrives | Fixed | The revert judges the state that its author saw | [formulas_test.go](../../internal/ops/revert/formulas_test.go) |
| S29 | A trigger keeps an erased value in PostgreSQL | [Fixed later](server.md) if the trigger allows deletes. Otherwise proved | The sink fails, names the record, and says that erased values may stay | [settings_test.go](../../internal/ops/sink/settings_test.go) |
| S30 | A photo is served after its erasure returns | Fixed, and [later](server.md) for a race that is only reasoned | The erasure searches every shard for dooms, and answers 503 until they are done | [loans_test.go](../../internal/edge/files/loans_test.go) |
| S31 | A held photo outlives a new erasure | Fixed, and [later](server.md) for two fields of one table's items | A new field's erasure and a late edit take it | [kept-photos.test.js](../../lab/bugs/kept-photos.test.js) |
| New | `erase again` of a field destroys a photo that was kept | Fixed | The release waits for the space | The same |
| S32 | Erasures during a copy hold edits, and keep values | Refused, and a proof for those under way | A new one gets 503. The copy logs that it keeps values | [paced_test.go](../../internal/services/erasure/paced_test.go), [transfer_test.go](../../internal/shard/store/transfer_test.go) |
| S33 | An item's earlier values stay in another record's history | Refused | Both answers name that record, and its erasure removes them | [moved-item-outlives-erasure.test.js](../../lab/bugs/moved-item-outlives-erasure.test.js) |
| S34 | A contractor's values stayed, once | **Not called fixed** | See below | [stories.test.ts](../../lab/checks/lifecycle/stories.test.ts) |

## The claims that were checked

- **R14.** A returning edit is older than the repeated revert. To let it win would let the script's own edits return too, if it ran on a device.
- **R40.** The server knows what is wanted, but no op can unwrite a field, and apps that have shipped could not read a new kind of cell. So this is a limit that the command states, and no proof.
- **R41.** An increment's start is stored as a figure. To compute it again would take each record that the formula read, as its author saw that. This too is a stated limit.
- **R42.** A colleague who adds to a spoiled text may have accepted the script's word or overlooked it, and makes the same edit either way.
- **S29.** If a trigger refuses deletes too, no statement of the sink's can remove the value. **If it refuses only writes, there is no such proof:** the sink could delete the row. But the feed does not say which rows an erasure has changed, and a guess [deleted good rows](../bugs/unrelated-erasure-makes-the-sink-delete-good-rows.md). To delete every refused row that differs, after any erasure, would remove the value. But the owner's own rows may cascade from one that a trigger refuses only for a minute, and they would not come back. An owner who wants the row deleted can raise an exception of class 22.
- **S32.** [A copy that erasures alone outpace](../confirming-an-erasure.md#erasures-during-a-copy) cannot both end and stay within the hour.
- **S33.** The first record's history has the item as a part of its own array, written by that record's users. Only the admin can say whether that history is to go too.

## Seen once

Each game had three nodes and one restore, on four cores that were otherwise busy.

| Build | Seeds | Games | With an erased value at the end |
|---|---|---|---|
| Before these changes to erasure | The original, `test` | 44 | 0 |
| The same | 1 to 49 | 49 | 1, with seed 47 |
| After them | `test` | 16 | 0 |
| The same | 1000 to 1014, and 47 twice | 17 | 0 |

A seed fixes the choices and not the timing, so a game does not repeat exactly. The game with seed 47 showed the ten seconds that the guide allows for an edit to a lost child, and no contractor's.
[A story with the original's cast](../confirming-an-erasure.md#the-contractors-values) showed a like delay, most of which is fixed. Either fits the original, which left no evidence to tell.

## A second reading

Each story was played on release 0.3 and on this one, unless it needs both.

| Played | Found | Now |
|---|---|---|
| An erasure without `now` after a restore, among nodes of both releases | A plain 200 whenever an old node led the shard | Refused. [previous_test.go](../../lab/compat/previous_test.go) |
| An erasure beside a stream of late edits with photos | 503 for as long as the stream lasted | Fixed. [erasure-beside-late-edits.test.js](../../lab/bugs/erasure-beside-late-edits.test.js) |
| New and repeated erasures that fall due together, on this release only | A kept photo was destroyed, or a held one stayed | Fixed, but for one marked case. [kept-photos.test.js](../../lab/bugs/kept-photos.test.js), [fields_test.go](../../internal/services/erasure/fields_test.go) |
| A revert of one child, beside sums of other records | It listed them all and failed, on this release only | Fixed. [formulas_test.go](../../internal/ops/revert/formulas_test.go) |
| R40 and R41, with the real command, twice | It names each, and exits with 1 | Unchanged |
| Exports of 200,000 records beside edits, busy records, deletes and moves | None of twelve failed | Unchanged |
| An export, and erasures of a moved record and of a field, through old and new nodes of one cluster | The same bytes, and the photos were gone | Unchanged |
| `erase again` of a field there | This release's command fails at an old node, and the photo stays. That of 0.3 destroys a kept photo at either, in silence | The changelog says which command to use |

The lifecycle check had become looser than the guide. It now [allows only the delay that the guide names](../confirming-an-erasure.md#the-contractors-values).
S29 is not closed by a notice, so it has its marked test again. The changes to the sink's tests and to the lifecycle check were read.

To tell a new erasure of a field from a repeat departs from the plan, which was to refuse one during `erase again`. It is the better
design, since an interrupted command leaves its holds, but it needed the fix above.

S30's race was read and not played, and no way to force it was found. The stories of R19, R20 and R44 were not played again.
