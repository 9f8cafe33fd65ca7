# Known bugs of devices

| Row | Bug | Closed | How | Test |
|---|---|---|---|---|
| S15, S16 | The automatic retry doubles a record or an item | Second way | The earlier edit stays listed if its user has since added to the same place | [SDK](../../lab/bugs/regained-access.test.js), [Go](../../client/access_test.go) |
| S17 | A blank row keeps an earlier one from its retry | Second way | It stays listed and can be retried | The same |
| S26, S27 | A sign-out misses a waiting tab, or removes nothing | Fixed | It reaches waiting tabs, and ends the turn of the device's last user | [Test](../../js/client/test/users.test.ts) |
| S35 | A moving job shows in neither space | Fixed for the log and [for downloads](#how-they-were-closed) on brief connections. It is a limit while the new space is down | [The old feed waits](../lagging-feeds.md#holding-the-old-feed) | [Fixed and marked](../../lab/bugs/moving-view.test.js), [Go](../../client/moving_view_test.go), [the gateway](../../internal/edge/gateway/brief_moves_test.go) |
| S37 | A job that moved twice lacks a child | Fixed, [also for a space that is followed later](#how-they-were-closed) | [The edit lingers](../lagging-feeds.md) | [SDK](../../js/client/test/arrivals.test.ts), [its law](../../js/client/test/moving-view.test.ts), [Go](../../client/lagging_feeds_test.go) |
| S38 | A child showed without its job | It returned, and that cause is fixed. [So is](#how-they-were-closed) that of a child that was given to another job | [An erasure blanks the newest entries first](#the-child-without-its-job) | [Test](../../internal/services/erasure/clean_test.go), [marked](../../lab/bugs/moving-view.test.js) |
| S39 | A browser over its quota lacks its own edits | Third way | `details.storage` names the spaces | [Test](../../js/client/test/storage/damage.test.ts) |
| N5 | The 257th space never syncs | Fixed | `follow` and `synced()` fail, and the status names the limit | [SDK](../../lab/bugs/too-many-spaces.test.js), [Go](../../client/follow_test.go) |
| N7 | `uploaded()` fails for a colleague's photo | Fixed | A file that the write's base names is not the user's upload. The Go client lists no uploads | [Test](../../js/client/test/files.test.ts) |

## Proofs

**S15 to S17.** A user who enters a vanished row again, and one who adds a second row, make the same calls. So no device can tell them apart, and it asks.

**S39.** A storage that is over its quota refuses every transaction that writes, and takes only deletions. The copy that has the edits cannot be written until they are deleted, and the app can end between the two. The device then has them nowhere, although the server does. If it never deleted them, it would never sync again. The same deletion removes a marker, by which the next launch says that records may be missing or old.

## What the first version of the rule for retries missed

- It counted only arrays that grew, so an item that replaced another could be doubled. So could a set's member or a text. Any write to a field that merges now counts.
- It retried a figure without the edit that the figure corrected. An edit now stays listed with any that it was made on top of.
- It overlooked a second entry that the app had retried, or that had been applied before the retry. The device's history now counts too. A history can be lost, so an edit also stays listed once any later one of its user's has been applied in its space.

A Go space that only an earlier launch followed still gives way at the limit, with `Denied` and no error from `Sync`. The SDK does not follow such a space at all.

## The child without its job

S38 did not return in two runs of the promise check on three nodes (seeds 1 and 2, without its overload, backup and search of disks). They had 13,826 reads, of which 3,829 were by devices whose version shows children apart from their jobs.

It returned in the third run, with seed 1, on two devices. The code that was to keep the evidence crashed, because the built SDK renames its private fields. That left one device's store just as it had been. It had two photos of a job, and no record that the job had ever arrived in their space, although its cursor was past the arrival. The job was being erased, and faults made that take 19 s.

An erasure blanked the log one entry at a time, from the oldest. So a device that read it meanwhile could miss the job's arrival, and then be sent the creates of its photos. It now blanks from the newest, so whoever meets one blanked entry finds the later ones blanked too. Seeds 1 and 2 then passed, with 48 erasures and 4,934 reads of children. Two runs prove little, so a test interrupts the blanking. We cannot show that the first two sightings had this cause.

One case remains. A photo that was given to another job is not erased, so the log keeps its create and loses that of its first job. A device that reads that part slowly shows the photo below a missing job until it reaches the later edit.

## A second reading

- **S35.** The withdrawal was right, and nothing of that attempt is left. [Holding the old feed](../lagging-feeds.md#holding-the-old-feed) closes only a part.
- **Retries.** A second entry was still doubled if the app had left the space, or did not follow it, since the device then has no history. Both clients now note on the earlier edit that it was overtaken. Their tests failed first.
- **S37** still shows in a space that is followed later, and now has a marked test.
- **Changed tests.** The law of orphans had lost its first workload, which still passes. It now runs with both. The changes to the tests of arrivals, places, a full storage and retries are as strict as before.
- **Planted bugs.** The tests of sign-outs, of lingering edits and of each new rule of the gateway failed with their fixes taken out.
- **A sign-out** that is repeated in one tab means the same user again, which keeps it from signing out a colleague. We left that. Half a minute of random stories with three tabs and two users, which had 18 sign-outs, found nothing.

## A third reading

It covered the three fixes of the second.

- **The hold does not stall a device.** Twenty devices followed four spaces while jobs went round them, back and forth, and into a space that the user may not read. Their connections broke after 900, 1,500 or 4,000 bytes, or after 1 to 3 s. All twenty finished, in 373 connections against 364 on 0.3, and a job was missing from no read, against 723 times. They also finished with the SDK of 0.3, with a node of 0.3, and on three nodes of which two ran 0.3. Only a gateway of 0.3 showed the gap. A smaller ring is now [a test](../../lab/bugs/moving-view.test.js).
- **It does delay the old space,** by as long as the device needs to reach the arrival. A margin of a minute for clocks added to that, and is now [2 s](../lagging-feeds.md#holding-the-old-feed). The test demands that, and failed first.
- **A third shard that is down** can take all four of a connection's pulls, so that the awaited feed gets no turn. With eight spaces on it, 15 of 40 brief connections still got past the departure, so we left that.
- **A device that was level in both spaces stayed `synced`** without the job, if the new space went down just after the move. It must now reconnect. [The gateway's test](../../internal/edge/gateway/move_test.go) failed first. Each client has a test that it is not synced on such a new connection, which passed from the start.
- **An erasure that is killed still finishes.** We killed the node at three points of the erasure of a job with 108 large photos. After each restart, a device that caught up saw no erased value, and kept the 12 other photos. The points were chosen by time, so we do not know that each fell within the blanking.
- **The rule for overtaken edits** was read in both clients, and we found no fault. We wrote no new story for it.
- The three marked remainders are still open. We found no small fix for them.
- The marked test of downloads depended on which of two ended first, and missed the bug in five of six runs with one thread. Its jobs now swap spaces, so either order shows it.

## Why the other wrong reads are not limits

We asked of each whether the device could know better. It could. These were our first designs, and the next section says what was built.

| The read | What would close it | What that needs |
|---|---|---|
| A child below an erased job | A download for a device whose cursor is before the job's blanked create, if a child outlived the job | The erasure must store that position, apart from the log's floor, so that no program's cursor breaks |
| A job without a changed child | An edit lingers until every kept space has been level, and past some number of such edits the unfollowed copy is dropped | A change to both clients' queues. A full storage would have to drop that copy at once |
| A retry on top of its own effect | The device is told the lineage, with the position at which each epoch ended | A new part of the protocol, in the server and both clients |
| A job in neither space during a download | Downloads that exchange a record are installed together | A download must say which records have left, and for where |

## How they were closed

**A child below an erased job.** The design held. Before it blanks the log, the erasure notes the last position at which that puts a surviving record below an erased one. A device that is before it is sent pages. Only a pull from before the last fold reads the note, and most erasures make none. An erasure that was made before the whole cluster ran 0.4 has none either.

**A job in neither space during a download.** A download need not say which records have left. It counts as a departure for every other space, at the time of its last change, so the rules that end a wait on brief connections apply to it. One rule is new: nothing waits for a download that has sent twice its space, since that may never end. It has no test. The last steps go in one message or one transfer, which the released clients already read, so a lost connection cannot part them.

- We had thought that the Go client only installed them one after the other. It also never said that a download replaces a copy, so after a restore its downloads waited on no connection.
- A job could still show in neither space if it moved between the ends of two downloads. [That was mended later](../bugs/job-moves-between-two-downloads.md).

**A job without a changed child.** An edit now lingers until one barrier has covered every kept space. Past 64 such edits, or in a full storage, the spaces with no feed are marked to come whole, which keeps them on show, where we had planned to drop them. A full storage lets edits linger too, unless a frame then does not fit. The Go client has such spaces only beyond its limit of 256, and marks them at once.

- The marked test was wrong. It left the space, which drops the copy, and its script then sent a log where a server would send a download. It now relaunches the app with the copy kept, demands the edit's value as well, and fails on the old code.

**A retry on top of its own effect.** The lineage was not needed. The cells' stamps had the answer until they were overwritten, so a record now copies it into its list of writers at its first write in a new epoch. That costs about 15 bytes for each such record and epoch. Earlier releases keep the entry, and take it for no op. A write that a node of 0.3 folds makes none.

| Option | Why it lost |
|---|---|
| Send the position at which each epoch ended | Only the log knows it, and that is trimmed. It also needs a new field on every device |
| Trust the writer's number in the list, for an op that had been applied | A later edit can put that number there in a history that lacks the op |
