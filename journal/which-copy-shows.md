# Which copy shows

## A view that went back

**The problem.** In the chase probes, a device showed an older job than it had shown before. We suspected two fixes that had just been made, and were wrong. Each cause hid the next:

1. The SDK noted an arrival when a download *staged* the record. If the job had come back to a space, that space's stale copy showed until the download ended. Arrivals now count when it is installed.
2. A device with no copy of a job dropped its applied edit, and a lagging feed then brought a copy from before that edit. A verdict now counts as a sighting of the record, as an arrival does.
3. While a job was away, its sum's kept figure was taken again from nothing, so 8 became 1.
4. The Go client compared only the copies that it held, so an old one came back once the newer had left. It now remembers places too. We found this by reading, since the probes use only the SDK.

The second fix had a trap. An expired verdict, or one from release 0.1, has a later position than its own, which would have hidden a moved record for ever. Such a verdict now says so.

## Parents and children

We first meant to store each child's place with its parent's. It was enough that a superseded copy hides its descendants, as a deleted record does.
A record's place no longer changes merely because its home has been downloaded. A new child's edit now leaves the show by its parent's copy.

## After a restore

A download used to race the edits that were being sent again, so the device could not tell which of them the new copy held.

| Option | Why it lost or won |
|---|---|
| Hide those edits until their verdicts | The user's own work vanishes |
| Switch all spaces at once | One quarantined space would freeze the others |
| **Ask for downloads once the backlog has its verdicts** | The old history stays whole meanwhile. It delays the download by the time that the backlog takes, and gives way if the server holds up the queue |

Only the last was built. The restores check also found that the Go client laid an edit twice after a *second* restore, and that a resent addition did not show on a job which the backup lacked.

**That check still fails.** It wants a sum or a set to agree with the records beside it at every read. [A kept figure](telling-losers.md) does not, if a move or a download meets an undecided change, and the device then goes offline.
The exact cure is for a whole copy to list the writers whose additions it holds. It could travel only in moves and downloads, and we had not built it. [A later entry](what-a-copy-holds.md) did.

## Notices that go back

A change can lose after its record has left the only space that its author follows.

| Option | Why it lost or won |
|---|---|
| Tell every space that the record has been in | It shows old crews who works on the job now |
| Follow the pointers from its home | A return overwrites a pointer, so spaces are missed |
| The late edit's carrier brings the notice | The winner may write directly to the new space, and a carrier can die |
| **Queue it in the deciding commit, for the one space to which the lost edit was sent** | A seat carries its last 32 spaces with their positions, and a guest's receipt names its own space |

Devices needed no change. A conflict that a repair opens is not carried, and nor is one whose lost edit is from before a move under release 0.1.

## A figure typed after a refusal

The check of a sum's base counted all of an author's earlier edits as having been on show, even one that had been refused and that an admin then applied.
To accept any part of her edits would hide a real doubt: with 5 added, and 5 taken away by a rejected edit, her base is the old figure. So only edits that were decided twice may be left out.

## Needless conflicts over sums

With little log, the second audit had 50 sums that conflicted with themselves, in chains. An op that was typed over a kept figure names that figure's cursor. When its own figure was kept in turn, later ops named both cursors,
and the leader went by the older. A kept figure now has only its own. A verdict also ends the doubt at once, and no longer only when the copy reaches it.
