# An adversarial review of the server

Somebody who had not written it read `internal/{space,shards,feed,gateway,node,cluster,peer,integrity}`
for ways to lose an edit, change a verdict, split replicas, stall a feed or stop a node. Each finding
below had a failing test before its fix. Timings are from a busy shared machine.

None lost an edit or changed a verdict. Most share one wrong assumption: that a small input makes a
small amount of work.

| What went wrong | Fix | Test |
|---|---|---|
| A fold took at least one whole change. A 74 kB push that touched 4,400 records of 1 MB made Pebble panic with "batch too large", as it would on every replica at every start. The conflicts of a fold were also one value, and one over 1 GiB stops a node that is sent the shard. | A fold can stop after any *place*: one record of one edit. The header says where. | `TestOneEditIsFoldedInPieces` |
| All the conflicts of one edit went in one page of a snapshot: 9.6 MB in the test. Past 64 MiB no device takes the page, and it is sent again for ever. | A page can end at a place too. | `TestTheConflictsOfOneEditComeInPages` |
| A follower with a full disk hears its leader and stores nothing. It stayed *current* until somebody read from it, so the feeds that it served went silent. | A follower passes a read barrier every 2 s. | `TestAFollowerThatTakesNoEntriesIsNotCurrent` |
| Four feeds of a shard with no quorum kept all of a connection's pulls, so its spaces on healthy shards never caught up. | A failed pull gives up its turn. The others can still wait 10 s for it. | `TestAShardWithNoQuorumDoesNotStopADevicesOtherFeeds` |
| One push of 1,024 repeats, each of one edit from a run of 8,192 rejections, held Apply for 2.2 s. | Rejections are stored 16 to a key. | `TestARepeatDoesNotReadAllOfItsRunsRejections` |
| A space that was loaded only to answer a gap or a repeat weighed nothing, so it caused no eviction. Any token could fill the memory of every replica. | It is weighed when it is loaded. | `TestRunsThatDecideNothingDoNotFillTheMemory` |

For the fold, taking fewer changes is not enough, since one edit may touch 4,096 records. Stopping
after an op was rejected on paper: replicas that stopped at different ops would list one edit's
conflicts in different orders, and a snapshot could not then go on at another replica.

## Known and not fixed (reasoned, not reproduced)

- Until a tail is folded, a read of its conflicts holds all of them in memory, and a page of the
  HTTP API never ends within an edit.
- `forbidden` verdicts are kept for good, so a token with no access can use disk at its rate of edits.

# An adversarial review of the clients

The same was done to `js/client`, `js/react` and `client/`. Again nothing lost an edit or applied one twice.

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

better-sqlite3 stays an optional peer: `npm ci` took 100 s where it had to be compiled, which an app for a
browser should not pay. `sqlite()` now says what to install.

## Known and not fixed (reasoned, not reproduced)

- Go rebuilds a space's overlay at the first read after each frame, and the SDK its `pending` list at the
  first read after each change. Both cost as much as the backlog is long.
- An applied edit to a space whose copy is kept but not fed (denied, or left out of `spaces`) stays queued
  until that space is followed or left.

# A review of the last changes

Somebody else again read the changes that skip lost numbers, check a lone node's cursors, send records in pieces, look ids
up lazily, keep Raft's terms in memory and drop answers to heartbeats. Each finding had a failing test before its fix.

| What went wrong | Fix | Test |
|---|---|---|
| **A writer could make replicas disagree.** Ids were held as XXH3 hashes, and two ids with one hash take minutes to work out by hand. An edit to the twin of a record was applied by a replica that had the index in memory, and rejected by one that looked it up. | Hashes have random seeds. | `TestAWriterCannotChooseIDsThatCollide` |
| A device with a 34 MB record in each of two spaces was dropped, since both pages were queued at once. Even over loopback it took up to 22 connections. | A large page waits until the queue has room. | `TestLargeRecordsOfSeveralSpacesReachANewDevice` |
| A device that was still sending when a feed told it to start over was often hung up on before it heard why. | The reader leaves a closing connection to its writer. | `TestADeviceThatIsStillSendingIsToldToStartOver` |
| Both clients forgot `skip` when a push was told to wait, so a gap needed two pushes in a row past a rate limit. | They keep it until the run has an outcome. | `TestEachGapIsSkippedEvenIfTheDeviceIsToldToWait`, `sync.test.ts` |
| An app that was downgraded during a snapshot was sent a piece, which it would take for the whole record. | Such an SDK is no longer served. | `TestWhoIsTurnedAway` |
| Commands and pulls had changed with no new number. A replica of the old release would have stopped at the first skip in its log. (Reasoned; the tests check the numbers.) | Peer protocol 3 and disk format 2. | `TestCommandsAndPullsChangeOnlyWithTheirNumbers`, `TestADirectoryOfFormat1IsReadAndLabelledAnew` |

The upgrade was tried once by hand, with both binaries and three nodes. Two old nodes went on taking edits beside a new one, which said
why it refused them. With all upgraded, one after a kill, every edit was there, and the old binary refused the directory.

Of the tests that changed with those commits, the two that had expected renumbering are as strict as before. The one that was removed was the only test of
a hole in the middle of a queue, which `TestAGapChangesNoNumberAndDecidesNothing` and the test of skips above now cover. The
forged token in `FuzzConnection` had become weaker, since a lone node threw it away unread. The test now checks that it is taken.

## Known and not fixed (reasoned, not reproduced)

- While a quorum needs a follower that has rejected entries and acknowledged none since, a read can wait 0.4 s, as most answers to heartbeats are dropped.

# A review of the changes for speed

Somebody else then read the changes for returning and slow nodes, the recall of a leaving voter, the gateway's lanes, the
pacing of compactions and the SDK's views. Nothing lost an edit or gave a wrong answer. Both findings had a failing test.

| What went wrong | Fix | Test |
|---|---|---|
| A backlog kept its place in its first shard's lane while it waited for a later shard. If that had no quorum, two such backlogs held the healthy lane for 10 s, and then all behind them were sent away. | It queues anew at each change of shard. | `TestBacklogsThatGoOnToAShardWithNoQuorumHoldUpNoOthers` |
| A follower with nothing to sync reported a time of zero. So on equal disks that take 3 ms, a busy node would give it shards, and be shown as slow for five minutes. | A follower must have been timed in each recent second. | `TestAFollowerThatHasSyncedNothingIsNotTakenForAQuickOne` |

Two trials, which are not kept as tests, found nothing.

- With `replayedEntries` at 0, so that their short logs are trimmed at a start too, `TestRandomFaults` passed 48 runs of
  12 rounds (seeds 201 to 212), with about 400 such trims.
- In 18,000 random histories of stored records, pieces, pending edits and watched queries, a view read as a new one did.

Three tests had been changed, and each is as strict as it was. The planner's model of Raft now keeps a working voter while
another is dead, as `reshape.go` does. Only the new test reaches that case, and all pass with the old model too. The test of a
second restore still checks that nothing changes. The SDK's test of a silent link allows less time, and its old form still passes.

# A review of sweeps, turns and digests

Somebody else then read the changes from `8aa8ce6` to `329173b`: concurrent folds, split tables, a subject's unread bytes, turns,
compression, the catalog's digest, cursors with a time, leaders by traffic and the SDK's joined load. Nothing lost an edit or gave
a wrong answer. The first two findings had a failing test.

| What went wrong | Fix | Test |
|---|---|---|
| A transferred shard could hold a key with no kind. Choosing where a table ends then stopped the node, in a compaction. Only a faulty peer could send one. | A key must be within its shard's span. | `TestATransferWithAKeyOutsideTheShardsSpanIsRefused` |
| A device with a long catalog waiting could not afford even an empty page, while its subject was short of room. Its feed had nothing to wait for, so it would pull again at once until the device had read. | An empty page needs no room. | `TestAnEmptyPageNeedsNoRoom` |
| Nothing would have noticed a release that changed the digests, and so made a lone node's devices start over. | One is pinned, as published and as read back. | `TestTheDigestOfACatalogDoesNotChange` |

Two trials, which are not kept as tests, found nothing.

- Six goroutines folded 40 spaces of one shard at random, under the race detector, during 6,000 runs of edits. Flushes, compactions,
  transfers, discarded shards and range deletions across shards came between. In both runs every record had its last value.
- The joined load gave the same rows as the plain one, with empty values, and with keys of zeros, quotes and lone surrogates.

## Known and not fixed (reasoned, not reproduced)

- While any shard has no leader, a busy steered cluster measures nothing, so a node that joins meanwhile is not given its share to lead.
- Leaders that were placed by traffic stay there when `--steer` is turned off, until some shard's members change.
- A feed that waits for its subject's room keeps one of its connection's four pulls, even after a Leave.

# A review of robbed leaders and busy snapshots

Somebody else then read `ee2b106`, `4f8c3a8` and `f7ea5f5`, and found no bug. The operations guide said that a node with a slow disk rests for five minutes.
It rests for longer if its host is not calm, and the guide now says so. These trials are not kept as tests.

- In 300 snapshots, up to 12,000 edits came between pages for a while, with deletes, restores, conflicts, folds and trims. The log outran them 334 times,
  and 33 times one started again. Each ended with the records and conflicts of a snapshot taken in peace, at most four pages after the edits stopped.
  A pass that was planted to miss 1,000 edits was caught.
- 1,000 forged tokens of the last phase, with numbers up to the largest, each led to the end of a snapshot in pages of ordinary size.
- Three nodes were robbed in turn. Two gave way, and the last kept the shard for the 25 s that we watched, taking writes. When it crashed, a resting node took over.
- The server builds for macOS on arm64. It was not run there.

## Known and not fixed (reasoned, not reproduced)

- A node whose host always steals 15 to 30% leads until it first gives way, for either reason, and then rests until it is restarted.
- A leader with a slow disk does not ask whether its heir is robbed.
- A space that takes over 8,192 edits between every two pages may keep a snapshot going round, even if they touch only a few records.

# A review of the lent log

Somebody else read `734110b`, which is rule 8 of [the fence](fence.md#damaged-state-took-a-good-log-with-it), and found no lost edit, second vote or panic, but two stalls.

**A lender stopped as soon as any voter was silent,** and could not pass the fence again. With five replicas, one damaged state, a restart of all, and then one node
down, the other three held its log as their floor and had no leader. It now goes by the voters that answer. Wiping still takes a complete round.
`TestALogIsStillLentWhenAVoterGoesDown` failed before. The other stall is the first item below.

These trials, on a busy machine, found nothing and are not kept as tests.

- The directory's replica lent its log. A lender was closed, crashed five times, began its log with a snapshot that it had received, and was sent one while lending.
- A leader was condemned under load, with two to five replicas, with and without a move, mostly after a moment cut off. No lender was seen to start twice.
  Where it lent, the next write took 2.3 to 2.7 s with three or four replicas, 5.3 s once with five, and up to 6.6 s with two.

It left three things, which [have since been fixed](fence.md#a-tail-that-nobody-could-stand-with).

- Reproduced, with no bad disk: the map called a new member a voter, Raft did not yet, and it alone had stored the leader's last entry when all lost power. Its log was the
  others' floor, and it could not stand, so the shard had no leader until `cluster abandon`.
- A damaged state beside an *empty* disk counted as a lost quorum of three, so nothing was lent, and `cluster abandon` wiped a log that was whole.
- That a state was damaged was not stored, so a lender that crashed trusted it again.

# A review with random schemas

Somebody else drove the binary and the built SDK from outside, with a throwaway driver. Each run made a random tree of ten versions from every step, with
rollbacks, amendments, reused names and awkward values. Four devices and an HTTP writer made about 450 edits, going offline and changing version as they went.
The driver compared each write with its writer's next read, and then devices, HTTP and `export` with each other at every version. 169 runs also rebuilt
the collections from `changes`. 63 more had a log of 4 KB, two devices that stayed online, and a backup and restore. No node was made to fail.

No edit that reached the queue was lost. Both findings had a failing test.

| What went wrong | Fix | Test |
|---|---|---|
| `update(id, (d) => ({ ...d, title }))` passed the type checker, wrote nothing, and had the verdict `applied`. | A function that changes nothing and returns a new object is refused. One that does change the draft may still return anything. | `edits.test.ts` |
| `fleet run` refused a schema that embeds a collection in one that a later version creates. | A field that only another version takes for a link gets any text. | `TestACollectionMayBeEmbeddedInOneThatStartsEmpty` |

## A child of an orphan

In 11 of the 169 runs a writer could not read its own write. After an `embed`, a record whose link is null or names nothing is in no list, and its children were hidden with it, even those
in a collection. That was as specified, so we first wrote it down as an exception to P6. [The audit](audit.md) would not have that: the version can represent the child, and the brief says "always".

Rejecting such a write would lose an offline edit whose parent was orphaned meanwhile. So the rule changed, in [the spec](../spec/lenses.md#44-views), both languages and the reference. Only a deleted
ancestor hides a record of a collection, and only an item of a list needs a place to stand. Go, TypeScript and the reference had all agreed on the wrong rule, so no comparison of them could have found it.

# A review of bystanders, patrols and late steering

Somebody else read the changes from `2991079` to `1a43750`. Nothing lost an edit or gave a wrong answer.

| What went wrong | Fix | Test |
|---|---|---|
| A feed has caught up once its last page is queued. So a device could be sent to its leader while that page was being written, and 10 s later the socket was cut. Over a pipe that was left unread for 24 s, it got neither the page nor the URL. Through a slow proxy on loopback, the SDK synced all the same. | It is not moved during a write. | `TestADeviceIsNotMovedWhileAPageIsOnItsWay` |
| We said that a restart gets at the rest of a shard whose replicas all have a bad block. The patrol finds the blocks again, and that shard stops. | The claim is gone. | |

These trials, on a busy machine, found nothing and are not kept as tests.

- The fence's model, with rounds that take time and ask bystanders first, and with both of its corrections undone half the time: 100,000 histories for each of 2 to 5 replicas.
  It first lost entries, having let a disk go bad while a damaged replica's round was under way. That is one bad disk too many, and was then counted.
- The model as it is, asked to recover while fewer than half the disks are old, empty or damaged: 100,000 histories for each of 3, 4 and 5.
- Directories of one node and of three, written by `2991079` and killed three times, were read whole by this release, and nothing was called damaged.
- The state store was opened after 280 power cuts that tore unsynced writes, and with `ENOMEM` at each of about 110 calls of an open in turn, and at each of a patrol's. None was taken for damage.
- 36 devices of the SDK wrote and called `synced()` in turn, 26,000 times, while they were steered. Each ended at the node of its space's other devices after at most one move, and no read was stale.

| Changed test | Verdict |
|---|---|
| The learner's extra entry | The old form was wrong. It failed 8 times of 11 when the learner lagged, and never in 25 when it did not. With the lag and nothing forged, 12 of 12 passed. The new form fails without rule 9, 4 times of 4 |
| `TestDecide`, with `SetAside` | As strict: the same disks and verdict, and one more demand |
| `TestNoPromotionUntilAQuorumHasStoredTheList` | The same test. It still fails with its rule broken, 4 times of 4 |
| The model's two corrections | Both are what Dragonboat does. An order to stand skips the pre-vote, which the first trial covers |
| The store from which a shard could not be cut | That state is gone, and its successors ask more. A shard was cut out whole with a bit flipped at each of 501 places, the old test's among them |
| `steered` | Weaker: it no longer checked that the device arrives at the leader. It does again |
