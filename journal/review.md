# Reviews by people who had not written the code

**Decision.** After each batch of changes, somebody who had not written it tried to make it lose an edit, change a verdict, split replicas, stall a feed or stop a node.
Each finding was to have a failing test before its fix, and those that were only reasoned say so.

None of these reviews found a lost edit. One found a way to make replicas disagree, and one found a rule that all three implementations had got wrong together. Most findings on the server shared one wrong
assumption: **that a small input makes a small amount of work.**

These reviews end at `1a43750`. [The replication core](core.md), [pages](pages.md), [the link](link.md) and [containment](containment.md) have since replaced much of the code, so some of the tests and limits that are named here are gone.
[Limits](../docs/reference/limits.md) has today's. Timings are from a busy shared machine.

## The server

| What went wrong | Fix | Test |
|---|---|---|
| A fold took at least one whole change. A 74 kB push that touched 4,400 records of 1 MB made Pebble panic with "batch too large", as it would on every replica at every start. The conflicts of a fold were also one value, and one over 1 GiB stops a node that is sent the shard. | A fold can stop after any *place*: one record of one edit. The header says where. | `TestOneEditIsFoldedInPieces` |
| All the conflicts of one edit went in one page of a snapshot: 9.6 MB in the test. Past 64 MiB no device takes the page, and it is sent again for ever. | A page can end at a place too. | `TestTheConflictsOfOneEditComeInPages` |
| A follower with a full disk hears its leader and stores nothing. It stayed *current* until somebody read from it, so the feeds that it served went silent. | A follower passes a read barrier every 2 s. | `TestAFollowerThatTakesNoEntriesIsNotCurrent` |
| Four feeds of a shard with no quorum kept all of a connection's pulls, so its spaces on healthy shards never caught up. | A failed pull gives up its turn. The others can still wait 10 s for it. | `TestAShardWithNoQuorumDoesNotStopADevicesOtherFeeds` |
| One push of 1,024 repeats, each of one edit from a run of 8,192 rejections, held Apply for 2.2 s. | Rejections are stored 16 to a key. | `TestARepeatDoesNotReadAllOfItsRunsRejections` |
| A space that was loaded only to answer a gap or a repeat weighed nothing, so it caused no eviction. Any token could fill the memory of every replica. | It is weighed when it is loaded. | `TestRunsThatDecideNothingDoNotFillTheMemory` |
| A backlog kept its place in its first shard's lane while it waited for a later shard. If that had no quorum, two such backlogs held the healthy lane for 10 s, and then all behind them were sent away. | It queues anew at each change of shard. | `TestBacklogsThatGoOnToAShardWithNoQuorumHoldUpNoOthers` |
| A follower with nothing to sync reported a time of zero. So on equal disks that take 3 ms, a busy node would give it shards, and be shown as slow for five minutes. | A follower must have been timed in each recent second. | `TestAFollowerThatHasSyncedNothingIsNotTakenForAQuickOne` |
| A transferred shard could hold a key with no kind. Choosing where a table ends then stopped the node, in a compaction. Only a faulty peer could send one. | A key must be within its shard's span. | `TestATransferWithAKeyOutsideTheShardsSpanIsRefused` |
| A device with a long catalog waiting could not afford even an empty page, while its subject was short of room. Its feed had nothing to wait for, so it would pull again at once until the device had read. | An empty page needs no room. | `TestAnEmptyPageNeedsNoRoom` |
| Nothing would have noticed a release that changed the digests, and so made a lone node's devices start over. | One is pinned, as published and as read back. | `TestTheDigestOfACatalogDoesNotChange` |
| A feed has caught up once its last page is queued. So a device could be sent to its leader while that page was being written, and 10 s later the socket was cut. Over a pipe that was left unread for 24 s, it got neither the page nor the URL. Through a slow proxy on loopback, the SDK synced all the same. | It is not moved during a write. | `TestADeviceIsNotMovedWhileAPageIsOnItsWay` |
| We said that a restart gets at the rest of a shard whose replicas all have a bad block. The patrol finds the blocks again, and that shard stops. | The claim is gone. | |

For the fold in the first row, taking fewer changes is not enough, since one edit may touch 4,096 records. We rejected stopping
after any op, on paper: replicas that stopped at different ops would list one edit's
conflicts in different orders, and a snapshot could not then continue at another replica.

## The clients

| What went wrong | Fix | Test |
|---|---|---|
| The SDK sent Hello in one message with up to 1 MiB of backlog. On a link too slow to carry that in 12 s it would hang up before Welcome, and only a welcomed connection earns more patience, so it would never sync. (Reasoned; the test checks only the messages.) | Hello goes alone. | `connecting.test.ts` |
| A tab that missed a rejection and its dismissal called the edit applied. | [Dismissed verdicts are remembered](tabs.md#a-rejection-that-a-tab-never-saw). | `tabs.test.ts` |
| A suspended tab stopped the others' syncing, or their writes. | [They go on without it](tabs.md#a-tab-that-is-suspended). | `tabs.test.ts` |
| Each change and verdict searched the whole queue. 50,000 edits that alternate between two spaces had not synced after 50 s in the SDK, and took Go 44 s with no network at all. | A search stops at the last edit that can matter: 3.3 s, and 0.4 s. | `backlog.test.ts`, `BenchmarkBacklog` |
| `subscribe`, and so every React status hook, listed the queue at each edit. 10,000 writes took 5.2 s. | It compares a counter. 50,000 take 2.5 s. | `backlog.test.ts` |
| After a downgrade offline, Go could not translate or name the newer app's pending edits. | It stores a bundle with its first edit. | `versions_test.go` |
| Go showed the edits and cells of another draft of its version under its own names: `colour` as `owner`. | It hides them, as the SDK does. | `versions_test.go` |
| When a restore made an applied edit pending again, Go's `Wait` gave the old verdict, even once the edit was rejected, and `Sync` did not wait for the new. | The edit waits anew, and `Sync` goes round again. | `queue_test.go` |
| An append after a pending removal of the last item took that item's position. If the removal was rejected, an insertion between the two had to move one, and could be rejected for it. | An append's position ends in a random number. | `edits.test.ts` |
| `update(id, (d) => ({ ...d, title }))` passed the type checker, wrote nothing, and had the verdict `applied`. | A function that changes nothing and returns a new object is refused. One that does change the draft may still return anything. | `edits.test.ts` |
| `fleet run` refused a schema that embeds a collection in one that a later version creates. | A field that only another version takes for a link gets any text. | `TestACollectionMayBeEmbeddedInOneThatStartsEmpty` |

better-sqlite3 stays an optional peer dependency. `npm ci` took 100 s where it had to be compiled, and an app for a
browser should not pay that.

## A review of the last changes

This one read the changes that skip lost edit numbers, check a lone node's cursors, send records in pieces, look up ids
lazily, keep Raft's terms in memory and drop answers to heartbeats.

| What went wrong | Fix | Test |
|---|---|---|
| **A writer could make replicas disagree.** Ids were held as XXH3 hashes, and two ids with one hash take minutes to work out by hand. An edit to the twin of a record was applied by a replica that had the index in memory, and rejected by one that looked it up. | Hashes have random seeds. | `TestAWriterCannotChooseIDsThatCollide` |
| A device with a 34 MB record in each of two spaces was dropped, since both pages were queued at once. Even over loopback it took up to 22 connections. | A large page waits until the queue has room. | `TestLargeRecordsOfSeveralSpacesReachANewDevice` |
| A device that was still sending when a feed told it to start over was often hung up on before it heard why. | The reader leaves a closing connection to its writer. | `TestADeviceThatIsStillSendingIsToldToStartOver` |
| Both clients forgot `skip` when a push was told to wait, so a gap needed two pushes in a row past a rate limit. | They keep it until the run has an outcome. | `TestEachGapIsSkippedEvenIfTheDeviceIsToldToWait`, `sync.test.ts` |
| An app that was downgraded during a snapshot was sent a piece, which it would take for the whole record. | Such an SDK is no longer served. | `TestWhoIsTurnedAway` |
| Commands and pulls had changed with no new number. A replica of the old release would have stopped at the first skip in its log. (Reasoned; the tests check the numbers.) | Peer protocol 3 and disk format 2. | `TestCommandsAndPullsChangeOnlyWithTheirNumbers`, `TestADirectoryOfFormat1IsReadAndLabelledAnew` |

The upgrade was tried once by hand on three nodes. Two old nodes went on taking edits beside a new one, which said
why it refused them. Once all were upgraded, one of them after a kill, every edit was there, and the old binary refused the directory.

## A review of the lent log

In `734110b`, a replica whose data is damaged [keeps its Raft log and lends it](fence.md#damaged-state-took-a-good-log-with-it) to the others. The review found no lost edit, second vote or panic, but it found these.
The last three [were fixed later](fence.md#a-tail-that-nobody-could-stand-with).

- **A lender stopped as soon as any voter was silent.** With five replicas, one damaged, a restart of all and then one node
  down, the other three waited for its log and had no leader. It now goes by the voters that answer (`TestALogIsStillLentWhenAVoterGoesDown`).
- With no bad disk, a new member that Raft did not yet count as a voter was the only one to have stored the leader's last entry when all lost power. The others
  would vote for no shorter log, and it could not stand, so the shard had no leader until `cluster abandon`.
- One damaged replica beside an *empty* disk counted as a lost quorum of three. So nothing was lent, and `cluster abandon` wiped a log that was whole.
- A replica did not store the fact that it was damaged, so a lender that crashed trusted its data again.

## A child of an orphan

One review drove the binary and the built SDK from outside. Each run made a random tree of ten versions from every step, with
rollbacks, amendments, reused names and awkward values. Four devices and an HTTP writer made about 450 edits, going offline and changing version as they went.
The driver compared each write with its writer's next read, and then compared devices, HTTP and `export` at every version. 169 runs also rebuilt
the collections from `changes`. 63 more had a log of 4 KB, two devices that stayed online, and a backup and restore. No node was made to fail.

In 11 of the 169 runs a writer could not read its own write. After an `embed`, a record whose link is null or names nothing is in no list, and its children were hidden with it, even those
in a collection. That was as specified, so we first wrote it down as an exception to P6. [The audit](audit.md) would not have that: the version can represent the child, and the requirements say "always".

Rejecting such a write would lose an offline edit whose parent was orphaned meanwhile. So the rule changed, in the spec, both languages and the reference. Only a deleted
ancestor hides a record of a collection, and only an item of a list needs a place to stand. Go, TypeScript and the reference had all agreed on the wrong rule, so no comparison of them could have found it.

## Trials that found nothing

None of these is kept as a test.

| Of | Trial |
|---|---|
| Trimming at a start | With `replayedEntries` at 0, `TestRandomFaults` passed 48 runs of 12 rounds (seeds 201 to 212), with about 400 such trims |
| The SDK's views | In 18,000 random histories of stored records, pieces, pending edits and watched queries, a view read the same as a new one |
| Concurrent folds (`8aa8ce6` to `329173b`) | Six goroutines folded 40 spaces of one shard under the race detector, during 6,000 runs of edits, with flushes, compactions, transfers and range deletions between. In both runs every record had its last value |
| The SDK's joined load | It gave the same rows as the plain one, with empty values, and with keys of zeros, quotes and lone surrogates |
| Busy snapshots (`4f8c3a8`, `f7ea5f5`) | In 300 snapshots, up to 12,000 edits came between pages. The log outran them 334 times, and 33 times one started again. Each ended exact, at most four pages after the edits stopped. A planted bug that missed 1,000 edits was caught |
| Forged resume tokens | Each of 1,000 led to the end of a snapshot, in pages of ordinary size |
| CPU steal (`ee2b106`) | Three nodes suffered it in turn. Two transferred leadership, and the last kept the shard for the 25 s that we watched. When it crashed, one of the others took over |
| Lending a log | The directory's replica lent its log. A lender was closed, crashed five times, and was sent a snapshot. A leader was marked as damaged under load, with two to five replicas. The next write then took 2.3 to 2.7 s with three or four, 5.3 s once with five, and up to 6.6 s with two |
| The fence's model | 100,000 histories for each of 2 to 5 replicas, with rounds that take time. It first lost entries, having let a disk go bad during a damaged replica's round, which is one bad disk too many. It also recovered in 100,000 histories for each of 3, 4 and 5, with a minority of bad disks |
| Older directories | Those of one node and of three, written by `2991079` and killed three times, were read whole |
| False alarms of damage | The store was opened after 280 power cuts that tore unsynced writes, and with `ENOMEM` at each of about 110 calls of an open, and of a checksum scrub. None was taken for damage |
| Steering | 36 devices wrote and called `synced()` 26,000 times while they were steered. Each moved at most once, and no read was stale |

## Tests that had changed

The reviews also read each changed test. Two had become weaker, and were mended: `steered` no longer checked that a device arrives at the leader, and the forged token in `FuzzConnection` was thrown away unread.
The others were as strict as before.

- The test of a learner's extra entry had been wrong. It failed 8 times of 11 when the learner lagged, and never in 25 when it did not. With the lag and nothing forged, 12 of 12 passed. Its new form fails 4 times of 4 without the rule that it tests.
- `TestNoPromotionUntilAQuorumHasStoredTheList` still failed 4 times of 4 with its rule broken.
- The test of a store from which a shard could not be cut was replaced by one that cuts a shard out with a bit flipped at each of 501 places.

## What the reviews left unfixed

All of these were reasoned, and not reproduced. They describe the code of that time.

- Until a tail is folded, a read of its conflicts holds all of them in memory, and a page of the HTTP API never ends within an edit.
- `forbidden` verdicts are kept for good, so a token with no access can use up disk. ([Since bounded](../docs/reference/limits.md#rejected-edits).)
- Go rebuilds a space's pending edits at the first read after each frame, and the SDK rebuilds its `pending` list at the first read after each change. Both cost as much as the backlog is long.
- An applied edit to a space that is stored but not followed stays queued until that space is followed or left.
- While a quorum needs a follower that has rejected entries and acknowledged none since, a read can wait 0.4 s.
- While any shard has no leader, a busy steered cluster measures no traffic, so a node that joins meanwhile is given nothing to lead.
- Leaders that were placed by traffic stay there when `--steer` is turned off, until some shard's members change.
- A feed that waits for its subject's memory keeps one of its connection's four pulls, even after a Leave.
- A node with a steady 15 to 30% of CPU steal that once transfers leadership never leads again until it restarts. And a leader with a slow disk does not ask whether its successor has CPU steal. ([One policy](slow-nodes.md#one-policy) has since replaced both rules.)
- A space that takes over 8,192 edits between every two pages may keep a snapshot from ending.
