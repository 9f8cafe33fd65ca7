# A command that cannot prove its result fails

An export, a revert and a webhook each fell back on a guess when they lacked the facts, and then reported success. The rule is now
that such a command fails, and says what it could not do. Each claim below is *measured* if a test shows it, and otherwise reasoned.

## An export

An export shows each space as of the position at which it reached it. Four things escaped that moment (measured on release 0.3).

| What escaped | Now |
|---|---|
| The index of children was rewound only for lists, so a formula or a filter missed a child that had changed parents | Every link is rewound |
| Each page used the newest lenses | The export fails before it sends a page that was read through other lenses |
| A record whose history had expired was shown as it is now | The export fails, and names the record |
| Two exports shared one `.partial` file | Each has its own |

Pinned snapshots would need none of this, but would keep erased values on disk for hours, and could not outlast a failover.

The first fix compared the directory's catalog before and after the export. That fails an export which an amendment has only followed,
and misses an amendment that the directory has at the start and a shard gets later. Each page says which revision it was read at, so
those are compared instead. The first fix also rewound every record that an edit had touched, to find its former parents. Once that
could fail, a busy record that was already sent would have failed the export. Only a record whose link has changed is now rewound.

**The reason never reached the user.** A stream that has begun can only break its connection, so the command said "unexpected EOF".
It now asks for a last line with the problem. An HTTP trailer is not sent on a broken connection, and a line for every caller would
be taken for a record by programs that exist.

An export of 120,000 records took 3.9 to 4.6 s, against 3.9 to 4.8 s on release 0.3. While children changed parents it took 4.1 to 5.7 s,
against 4.1 to 5.0 s. Those are three alternating runs of each, on four cores.

An entry that changes parents while one of them moves still fails the export, since a line that was sent cannot be mended.

## A cursor of a lost history

A save with `seen` is compared with the record at that position. After a restore, a cursor of the feed named a position of the new
history, so a change could equal "what was read", and was dropped. The first fix ignored every cursor of another outlook. But an
amendment changes the outlook too, and there the position is still true. So all the outlooks of the present epoch are computed. One of
those also gives the revision through which the line was read, with no change to the cursor's format.

Old copies of disks begin no epoch, and had the same loss by another path: a cursor that was known to be replaced was still kept as
"likely". It is now dropped. One that is only too old to check stays likely, because a removal needs that.

Our first two tests of this passed on the old code. Another writer had created the record, which made its past inexact, and hid the bug.

## A webhook's start

After a second restore, the feed knows nothing of the cursor's epoch, and goes back to the start of the log. The state file now has
the cursor at which each space began, and the sink leaves out an edit whose position and time are both no later than that.

To ask the server again from the starting cursor needs no clock, but fails if the sink began in an epoch that is lost. Times fail only
if the restored cluster's clock is behind the start. A gap has that clock's time, so the sink then forgets the start, and repeats rather
than skips. A state file of release 0.3 never had its start. Its present cursor cannot stand in for it: a later backup can bring back
edits from before that cursor's time which were never delivered.

## A revert

**A sum that started from damage.** The planner traced which records a formula reads, and so found only present children. It now searches
every table that the formula reads. At first any damaged record there counted for every sum. So one spoiled photo listed all the sums
that began afterwards in its space, and the command failed at each run, where release 0.3 had rightly succeeded. But a damaged record's
history names each parent that it has had, so it now counts only for those. It still counts for all if that history is cut, or if the
formula reaches beyond its record's children. With 60,000 records and 500 such sums, a revert took 1.6 s on both releases. One span for all
damage was too coarse, since damage that is reverted, a sum, and new damage then looked like one; the existing test showed that.

Release 0.4 starts a device's sum from what its author saw, and not from the state at its arrival. That opened a new hole, which no
list had: she sees the damage, a revert or a colleague mends it, and her increment then arrives. The planner now evaluates the formula
in both states, and takes the one that explains the stored figure. If neither does, it lists the sum.

**Merged damage whose history has gone.** The planner asked the log when a cell had arrived, and took all before the log's floor to be
older than the period. To doubt all of those instead was the plan. But a large script trims the log by itself, so every record with an
old sum would have been listed, and the command could never succeed. A space already notes its head against its running time, for
expiry. Running time never passes faster than a right clock, so it proves that the expired cells are older than any period within the
retention. Only a revert that reaches further back, or a history that was cut early for its size, gets `no_history`.

## An erasure after a loss

After a restore, only a device may know that a photo had left the job that is now erased. Release 0.3 waited for the devices that the
backup listed. It could not know of later ones, and said so after the photo had gone.
[No server can tell the two stories apart](bugs/erasure-after-a-restore-takes-another-jobs-photo.md), so for the retention the erasure
is refused until it says `now`.

The cost is real. A program that erases must pass `now` for 90 days, and the server then no longer waits even for the devices that it
knows. We took that over an answer of 200 that may have destroyed somebody's work. A leader of release 0.3 still asks which devices
are absent, so that read stays for this release. Such a leader would erase the record, with a `caution` that this release drops:
in a real mixed cluster, six of nine erasures got a plain 200. So until every node is upgraded, the node that is asked refuses too.
