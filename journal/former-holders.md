# Former holders

"Only its technician may change a job" refused all that she had done offline, once the job had gone to somebody else. The guide's own example was such a rule. All that follows is reasoned.

## How the server knows who held a record

| Option | Why not |
|---|---|
| `seen.tech`, the record as of the edit's cursor | The cursor is the device's word. Anybody who ever held the job could claim an old one, for ever |
| A stored list of former holders | A new kind of row, which moves, backups, erasure and amendments would each have to know of. It would also miss reassignments from before the rule |
| A list in the language, as in `auth.sub in former.tech` | Each rule would need a second clause, and a third to keep her from taking the job back |
| **Test the rule again with earlier values from the record's history** | Chosen. The history already moves, is erased and is repaired with its record. It is read only when a rule is about to refuse, and once for each record in a transaction |

Only the fields that the rule names in `by` are put back. To put back the whole record would let her change a job that has since been approved.
An empty holder does not count, or `before.tech == null || ...` would let anybody edit a job for a week after it was first assigned.

## Cutting off

A move has an option for it. A reassignment is an ordinary write, which may come from a device offline, from HTTP or from an ERP, and none of those has options.
So the rule names a field, any change to which cuts off the former holders. That is atomic with the reassignment, can be done later, and is guarded by ordinary rules.

As with moves, the space must have met her before she lost the job. Otherwise somebody who joins a crew could edit every job that the crew had in the last week.

## What is not exact

A history has the time by the clock of each op's author, and only the log has the server's. If the log no longer has the reassignment, or is another space's, we take the author's time, up to that of the first entry that the log has since.
A holder who handed over a job herself, with her clock set ahead, could so gain time, until [the leader capped such times](scopes-second-reading.md#former-holders). A clock that is behind still shortens the limit.
