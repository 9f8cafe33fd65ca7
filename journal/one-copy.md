# One copy of a moving record

> **Replaced** in the second core: see [seats](seats.md) and [the SDK on plain cells](sdk-on-plain-cells.md).

**Decision.** Suppose that a record moves into a space, and that a device already has another copy of it, or edits to it. The device *withholds* the new copy from the app until it has passed a *barrier*: it sends
a Sync, which the server answers once the device has everything that was acknowledged before, and any move under way has finished.

The server also assumes less. It used to take each launch of an app to have seen all of its own earlier writes. It now assumes that of a write to another space only if the later op names that write.

## The problem

[The second audit](second-audit.md) lost an acknowledged list item, with no conflict. Its recording shows how:

| Seconds | |
|---|---|
| 0.00 | The audit's records are work tickets. Ticket `t36` has moved from the space `g5` to `g4`. Device 4 follows both |
| 0.17 | The device still shows the ticket in `g5`, and adds the part `w4n691` there |
| 0.42 | It shows the ticket in `g4`, without that part, and adds `w4n696` there |
| Later | The server forwards the first edit, and applies both. The second array replaces the first |

The ticket's parts were an array with no merge setting, which a later version had turned into a list. Two writes to such an array merge through the lens, but only if the second author had not seen the first write.
But the server took a launch to have seen all of its own writes. An earlier repair had made an exception for a forwarded write that had lost its base. This write was not forwarded, and had its base.

The same recording had 267 reads in which a device showed a record without its own edits, and the checker excused them as a stated limit. Its 26 other wrong reads of a merged field all lacked that one part.
So we took the cause to be that a device could show two copies, and that neither it nor the server knew what each copy held.

## What a device cannot know

To show an edit over a copy, a device must know that the copy does not hold it already. Otherwise it adds a sum twice. The old code looked for the edit's stamp among the cells, which fails once somebody has overwritten them.
It also dropped the edit at its verdict, which can come before the new space's change.

| Option (all reasoned; only the last was built) | Why not |
|---|---|
| Give each record an identity and a count of its moves, and show the latest copy | It picks the copy, but does not say which edits that holds |
| Also keep in each record the last number of each launch that wrote to it | Exact, and needs no round trip. But every record would pay, whether or not it ever moves. Keeping them only for forwarded edits leaves the others in doubt after a download |
| Have the verdict say where the edit ended | The device needs to know before the verdict comes |
| Hold the new space's feed back until the old one has caught up | One slow shard would stop another's changes |
| Keep the old copy until the device's edits have drained | Somebody who goes on editing would never see the move |
| **Withhold the new copy until a barrier** | Chosen. The protocol had barriers already. It costs a round trip, and only on a device that has another copy or edits |

## The rules

A record notes the position at which it arrived, in a byte that it already had. So a download shows which records have moved, and which moved together.

A device withholds the records of one move if another of its spaces has one of them, or had since the last barrier, or if a queued edit from before the move touches one. It withholds with them any record that is made below them. It then sends a Sync. When the answer comes:

| A queued edit to those records | Is it in the new copy? | The device |
|---|---|---|
| Had its verdict before the Sync was sent | Yes, since the barrier covers all that was acknowledged | Drops it |
| Is not in the log of the space that it was sent to | No. The device has that log up to a time after the record arrived, so the edit must be later than the arrival | Shows it on top, until the new space's log has it |
| Any other | Unknown: it is between the spaces | Withholds the copy until the verdict, and another barrier |

No edit can be made on top of a withheld copy, so the third row cannot go on for ever. The Go client can write to a record that it does not show, and such an edit says that its author had seen none of the record.

By the time that the Sync is answered, the old copy has gone, because **a Sync waits for a move that is under way** in any space that it covers. That also mends P2 for a device that follows only the old space. The first read of a change feed waits likewise. An export did already.
The alternative was for the new space to take no edit until the old one had finished. No reader would then wait, but each move would need a fourth command, and a second space could be left frozen.

## The server does not rely on that

The server now takes a launch to have seen its own earlier write in two cases only: both writes went to the same space, or the later op names the earlier, as it already names the writes of earlier launches. Any other two writes are treated as if two devices had made them: they merge, or are a conflict.
This alone mends the lost item. It also ends a false conflict, between edits through the old space and the new with a restart in between.

## The checkers

| Before | Now |
|---|---|
| The fault suite allowed, and did not require, a conflict between a device's writes to two spaces | It requires the conflict unless the later edit names the earlier, and forbids it if so |
| It skipped a device's read while an edit was on its way | The read must show that edit exactly once. It is still skipped if the device made such an edit without having the record, or if one was rejected outside the record's own log |
| It did not require a device to tell of a conflict | It does, in the spaces that the device follows |
| The second audit excused an own edit that was missing from the other copy, and judged P6 for each space | It fails, and judges each ticket wherever it is shown |
| It skipped a view that may have an edit of a killed launch | Such a view may have that edit or not, and must have all the others |

One allowance is new: a device may lack a record that has arrived, until it has synced.

The fault suite sees little of this. Its devices write mostly to records that they do not have, so of 759 reads with an edit on its way, 195 could be checked. We took withholding out of the Go client, and one run in three caught it.
The second audit is the stronger check: it finds over 300 wrong reads in the old recording.

## A wrong sum that had nothing to do with moves

Three wrong device reads of merged fields had been put down to moves. With the stricter checker we got one again, on a ticket that had not yet moved: a sum of 243 that should have been 240.
A random test of two devices that add small amounts, in two units, found the cause in seconds, and found that **the server could be wrong in the same way**:

1. Bo takes 3 from a sum of 0, and then puts it back.
2. Ana, who has seen neither, adds 3. She hears of Bo's first edit, and so sees 0. In a newer version, with other units, she adds 3 more.
3. Her first edit finds its base, 0, in the record. So it was stored as a plain write, with no note that it had met Bo's.
4. Her second edit therefore met nothing unseen, and replaced the value: 3, where 6 is right.

A device's write now notes the unseen write that it merged with, even if that holds its base. The earlier tests of sums added a different amount each time, so a value never came back.
The recordings of the three earlier reads were not kept, so we cannot show that they had this cause.

## A record that stayed behind

One run with a short log showed a ticket in a space that it had left, on one device, until it came back. The device had been disconnected a tenth of a second into its first downloads, and the ticket moved while it was away.
A young space has no pages, so its download is only log. If that is trimmed before the device resumes, the server sends pages instead. A page removes from the device any record in its range that it lacks. But the TypeScript SDK checked for such records only if an earlier page had covered that range, and so kept
one that had come from the log. It now also checks once it has received any log. A scripted test shows the fault and the repair; that it was this run's cause is reasoned, since the recording has no frames. The Go client did not have the fault.

## The runs

These are all of the second audit's fault runs that were made for this work, in order, on a machine with four to eight times more work than cores. Each had 8,000 to 13,000 edits, and 70 to 160 moves.
None showed a lost list item. The last three had all of the repairs above.

| Seed and options | Result |
|---|---|
| 1, `--erase` | Failed P5 once, before late edits were put strictly in order |
| 1, `--grow --trim --sink` | Passed |
| 1, `--nodes 5 --steer --sink --erase` | The checker was wrong. It called a conflict needless in which a device had been put back, and had overwritten its own forgotten value. The recording now passes |
| 2, `--erase` | The checker was wrong. It compared times as text. The recording now passes |
| 2, `--grow --trim --sink` | Failed: the wrong sum |
| 2, `--grow --trim --sink` | Failed: the record that stayed behind |
| 2, `--nodes 5 --steer --sink --erase` | Passed |
| 2, `--grow --trim --sink` | Failed P15, and is not mended. Three devices made about 75 interleaved writes to one split field, each up to half a minute behind. One write then replaced the others' parts, with conflicts. The cause was [the limit of 32 merges](merging.md#the-limit-of-32-merges) |
| 3, `--grow --trim --sink` | Passed |
| 3, `--erase` | Failed only because a restarted node found its port taken by another program |

`fleet faults --moves --rate 2000` passed seed 1 twice, and seed 2 once the checker knew that a write to a withheld record has seen less than its cursor. Seed 3 drained, and then ran out of time for its final reads.

## What is left

- A record can be in neither space on a device for as long as a barrier cannot be passed. [The guide](../docs/reference/moves.md#limits) lists the cases.
- (Since [mended](bugs/download-forgets-moved-record.md).) A download leaves no note of the records that it removes. Suppose that a record moves twice, and that the device hears of the second space before the first. If it edits the record there, and a download then removes it, the first space's late arrival shows
  without that edit until the next change. We found this by reasoning, and have not seen it.
