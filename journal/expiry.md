# What a server may forget

> **Partly replaced** in the second core. Shards still count their running time, but the leader now expires records, and writers never expire: see [expiry at the leader](expiry-at-the-leader.md).

## The problem

Nothing was ever forgotten. After a million creates and deletes, a new device needed 1.4 GB for an empty space, and every launch of every app
left a row for good. But a device can come back after any time, or from any backup. It must not bring back what was deleted, have an edit applied twice,
or lose one silently. And clocks may be wrong by any amount.

The options below were reasoned. The chosen ones are tested in `internal/shard/space/expiry_test.go`.

## Whose clock

| | |
|---|---|
| The times in the log, and a count of later edits | Conflicts and rejected edits use this. But an emptied space has no later edits, and one node with its clock a year ahead meets the time at once |
| The same, with each command moving time on by a minute at most | At 40,000 commands a second that is no limit |
| **The time for which the shard has run** | Chosen. Its leader adds an hour when its monotonic clock says that one has passed, by a command that names the value it adds to |

Rows carry no date. Thirty times in a retention a space notes its head, and what lies before a head that is old enough is due. That costs one
small write every three days, and survives a restore into a cluster with another count. A space's latest 1,000 deletes are kept whatever their age,
so time alone is never enough.

## Deleted records

| | |
|---|---|
| Each replica leaves them out when it folds | Replicas would differ, and a restore could be accepted for a record that some devices lack |
| **An op in the log, `purge`, that everybody applies** | Chosen. Replicas, old devices and new ones then hold the same records |

A create of an id that exists is an update, so an old create would bring an expired record back. We could have rejected every create whose author had
not seen the last purge, and kept nothing. But that rejects all the new records of a device that was long away, which is the one thing that must not happen.
So the id stays on the server, with the position from which it is free.

A missing parent does not hide its children, where a deleted one does. So items go first and their parent last, and the parent cannot be
restored in between. Children that some version shows without their parent must stay, and an empty deleted record goes on hiding them from the other versions.

A purge is small and what it frees is large, so it is folded at once. Otherwise an idle space would never reach its next checkpoint.

## Writers

Once a writer's row is gone, its old edits look new.

| | |
|---|---|
| Reject any edit by an unknown writer that has not seen the horizon | A new device that edits before its first download has seen nothing |
| Keep a hash of each forgotten writer | Exact, but it grows as the rows did |
| **One row for each device: the last position, and the latest time by its own clock, among its forgotten edits** | Chosen |

An edit never changes. If it was decided at some position, it had seen less than that, and its time is among those that the row's maximum covers. So an edit that
has seen further, or is dated later, is certainly new. The argument does not need the clock to be right. A wrong clock can only get a new edit rejected, with its
content kept, and only while the device has not caught up with the space.
