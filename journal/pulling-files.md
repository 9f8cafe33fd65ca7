# Pulling files

## The problem

A record moves, and its photo must follow. The photo may still be on a tablet, which will upload it to the old space. Release 0.1 pushed: the old space logged a debt before the move, paid it when the bytes came, and kept an erased
file "in transit" for as long as any space down a chain of debts awaited it. A move took three further steps in two shards, and waited up to 2 s for the store.

In the second core a late edit is decided at its record's seat in one commit, and its own space logs nothing. So there was no place left to log a debt.

## The options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Debts, logged by the carrier | A second commit for each late edit with a file, and a backup could hold the edit without the debt |
| A space may read any file that it names, from any space that has sent it a record | Any writer of the new space could then read a file of the old one by its hash |
| The new space pulls | Chosen |

The transaction that takes in a record, or a late edit, gives each hash in its bytes a row that names the source. A download follows the sources until it finds the bytes, and the leader copies them in its own time.
So a file can be read as soon as its record can, even if the store is full, and a backup of the new space always has the row. A bare hash gets a row that is dropped unless a source has such a file, so the source need not be asked first.

## What it costs

- The old space must keep the bytes until they are copied. It does, since its copy of the record that left names them for the retention.
- A late edit leaves no such copy, so it marks its files as lent as it passes through. An erasure in the new space ends the loan.
- So a photo that an erased record shares with one that has moved away stays readable in the old space. In 0.1 it did not.
- A leader asks the sources every ten seconds about each file that has never arrived.

## Whose file may a rejected edit erase?

Any writer can send an edit to an erased record, and name a hash in it. Release 0.1 spared a file that another writer had uploaded, and an admin's for half an hour. After that a writer could have an admin's file erased, which was a known issue.
Now such an edit erases only what nobody but its sender has uploaded. A file that an office uploads under one subject, for a late edit under another, stays until it is unused. That is the lesser harm, since an erasure cannot be undone.

## Age

The shard's running time belongs to expiry, and a space that has only files has no log for it to visit. So each sweep adds to an unused file the lesser of two times: that since the space's last sweep by the wall clock, and the sweep's period
by the monotonic clock. The first stops two leaders from counting one period twice, and the second stops a clock that jumps. The age is in the row, so splits and restores need no rule of their own.
