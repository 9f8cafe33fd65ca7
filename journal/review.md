# An adversarial review of the server

Somebody who had not written it read `internal/{space,shards,feed,gateway,node,cluster,peer,manifest}`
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

- A record is never split between pages, so one over 64 MiB stops every snapshot of its space. That
  takes more than 64 fields of 1 MiB, or as many turns of the kind that [pruning](pruning.md) cannot bound.
- A snapshot starts again if the log is trimmed past it. A device too slow to finish one while
  `--log-bytes` are written never does, until the writing slows.
- Until a tail is folded, a read of its conflicts holds all of them in memory, and a page of the
  HTTP API never ends within an edit.
- `forbidden` verdicts are kept for good, so a token with no access can use disk at its rate of edits.
