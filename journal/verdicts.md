# Receipts, held edits and quotas at the leader

## The problem

In release 0.1 every replica decided every edit without reading a record. So quotas needed a measuring pass, rules needed stored excerpts, and a proposer had eight ways to be told "come back with more".
The estimates also rejected valid edits: a hot crew's racing writes counted towards a record's quota. Once the leader alone decides, it can read what it needs. These are the choices that were left.
None was timed against its alternative, unless a figure is given.

## Receipts

A verdict now has a position, and numbers may have gaps. A row for each run would add one for every live edit, for ever.

So a writer has one row, which is overwritten: its next number, and its latest stretches of positions. Only a rejection or a gap gets a row of its own.

At first the row kept eight stretches, which we took for twice what a device can be waiting for, and an older edit came back as applied with no position. That guess was wrong. One push can go to and fro between spaces any number of times, and a device can be killed before it stores what it has heard.
[The promise check](promises-on-the-second-core.md#faults-of-the-second-core) saw such an edit vanish from its device. After a restore it would also have returned with no first position, as a new edit: it would have undone later values, and passed `--set-aside`.

| Option | Outcome |
|---|---|
| The device keeps such an edit on show until its next sync | It needs a rule in every SDK, and does nothing for restores |
| Answer with the head of the log | It mends the view, but ranks the edit after values that had replaced it |
| Search the log for the stamp | It is exact, but a repeat would read up to 90 days of log |
| Keep every stretch for the retention, sixteen to a row | Chosen. A stretch takes four bytes or a few more, and only a repeat reads those rows |

After the retention a writer keeps one position, that of its last expired edit, and every older edit gets that. So an applied verdict always has a position.

A forbidden edit used to leave a "lockout" under its subject, which moved into the space if access returned. It now leaves an ordinary receipt in the space, and counts against the subject's daily quota.
A space with no log is not listed, so that shows nobody anything.

## Carrying a push

The leader validates, since it must decode each edit anyway. The node that receives a push no longer unpacks it. Unpacking happens before the space's turn, and decoding within it, one edit at a time, so that nothing decoded is kept.

A push that goes to and fro between spaces waits for one commit at each change, where 0.1 had one for each shard. A transaction is about one space, and to overlap two would break an author's order if the first failed.

A late edit is carried by itself: find the seat, offer the edit at home again, and decide it at the seat. That is several round trips for each, and the rest of its run is sent again each time.
It is simple enough to be sure of, and late edits are rare. A backlog that is mostly to moved records would want the seats remembered.

## Held edits

In 0.1 a released edit was a new edit of a special writer, and needed its own notes of what the device had written since. Now it is logged again under its own stamp, with the position at which it was held,
and the resolver's rule for late ops protects later work. An admin's reapply is the same thing without that position. Both give their ops keys, so the device's own retry counts once.

Releases go through the ordinary path from outside the shard, and not inside a transaction, because a held edit's record may have moved.

## Quotas

| Quota | Now | Instead | Why |
|---|---|---|---|
| Record | An upper bound in the marks. Only if that is over the quota is the record read, and its size made exact | A measuring pass every 8 MiB | An estimate never rejects an edit. A space smaller than the quota skips the check |
| Space | Its pages, ledgers and tail, which its header has | Counting conflicts too | A hot crew's conflicts are no fault of its writers |
| A subject's day | In the leader's memory | A row in the shard | That row is outside the space, so it would take a second transaction for each push. A new leader can only be generous |
| Whose settings | The leader's | Those of the node that received the edit | Replicas no longer judge, so they cannot disagree |

## Rules

The rules used to keep an excerpt of each record, prepared in the background. They now read the record, and judge the edit's resolved effects, which needs no hook in the resolver and also serves a dry run on the log.
The limit of 64 KiB on what they read is gone, and so is their search for corrected sums, which the resolver's check of a base replaces.

A write to a deleted record used to be rejected before the rules saw it. It is now applied out of sight, so the rules judge it as an update. Otherwise anybody could write a guarded field of a deleted record, and then restore it.

The cost is that an edit which a rule may concern reads its record. With every record read, a storm's edit costs the leader 67 µs, against about 13 ([marks](marks.md)). We have not timed it with real rules.
