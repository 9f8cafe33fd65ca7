# Known bugs of unsafe recovery, orders to set edits aside, and file stores

| Row | The bug | Closed as | How | Test |
|---|---|---|---|---|
| R16 | An erased record returns if only a backup is left | Gone | The command gives the time and the step that mends it. See the proof below | [only_backup_test.go](../../internal/ops/backup/only_backup_test.go) |
| R17 | An order lists only 10,000 moved records | Fixed | [It covers whole epochs](../set-aside-covers-whole-epochs.md) | `TestAnOlderBackupHandsBack…` in [lasting_test.go](../../internal/ops/backup/lasting_test.go) |
| R18 | Some orders go by devices' clocks | Fixed | The same | `TestAnOrderCovers…` and `TestAnOrderThatAnEarlierReleaseStoredIsObeyed`, in the same file |
| R24 | `abandon` deletes spaces that the survivor has | Fixed | [A parent asks its descendants, and fills them again](../unsafe-recovery-proves-its-result.md) | `TestAbandonFills…` in [abandon_test.go](../../internal/ops/backup/abandon_test.go) |
| R25 | `abandon` stops all edits after a missed restore | Fixed | It names the shard, and `restore` fills it | `TestAbandonStaysClosed…`, in the same file |
| R26 | A shard that missed the whole restore starts empty | Fixed | The same, or `--without-shard` | The same |
| R27 | A change of store undoes revocations and erasures | Fixed | The new store is given the lists, and sealed | [abandon_lists_test.go](../../internal/ops/backup/abandon_lists_test.go), also for stores of earlier releases |
| R28 | So does a missing mount | Fixed | An unsealed store keeps the cluster closed | `TestAbandonWaitsForAMissingMount…`, in the same file |
| R29 | An erased record is served for a second | Fixed | The cluster opens after the erasures | `TestAbandonServesNobody…`, in the same file |
| R30 | An erased photo stays in a former store | Fixed for `DATA/files`. Otherwise the node cannot know whether the store is in use, and says so | [Each node deletes it from its own directory, and the erasure names any other store](../former-stores-and-founding.md) | [The deletion](../../internal/edge/files/former_store_test.go), and [the notice](../../internal/ops/backup/former_store_test.go) |
| R32 | `cluster add --wait` ends early | Fixed | The status runs the planner on the nodes' answers. To ask the directory's leader would have needed a new call, and it hears of the node only at its next heartbeat | [settled_test.go](../../internal/replication/cluster/settled_test.go) |
| R33 | A loopback node founds a cluster unasked | Refused where it can tell, and otherwise gone | [It takes no schema on another cluster's store, and warns when it founds](../former-stores-and-founding.md#founding-a-cluster-unasked) | [found.txtar](../../internal/ops/cli/testdata/found.txtar) |
| R49 | A photo outlives its erasure beside a node of 0.2 | Fixed | The gate and its fallbacks are deleted. That rests on the handshake refusing nodes of 0.2 | [loans_test.go](../../internal/edge/files/loans_test.go), and [circles_test.go](../../internal/edge/files/circles_test.go) for what 0.2 left |

## Proofs

**R16.** Take two histories that are the same until a backup. One then erases a record, and the other does not. If the disks, the file store, and every later backup and list are destroyed, both leave the same bytes.
A restore is a function of those bytes, so it keeps the record in both or drops it in both, and to drop it loses data in the second. Devices that were told of the erasure have dropped their copies, but their word is not signed, so to act on it would let any reader erase any record.
The test plays the story, checks the notice and its time, and then takes the step that the notice asks for.

**R33.** The claim that a deleted directory always looks like a first run was too strong, since an outside file store shows otherwise. With the store gone too, a first run and a lost directory have the same flags and the same bytes. The test plays all three cases.

## A second reading

**Found and changed.** Each has a test that fails without the change, except for the last.

- The deletion from former stores [could delete a live cluster's files](../former-stores-and-founding.md#the-first-version-deleted-a-live-clusters-files). An erasure now names those stores instead, and buckets too.
- A recovery in the middle of a rolling upgrade is refused. That was played with the program of 0.3, at an old node and at a new one.
- With a missing mount and disks from before any outside store, the command said that the store had every revocation. It now says when the lists were begun. The test follows its advice, and the revocation is back.
- In a cluster that had ever been recovered, a split waited for every shard, also unrelated ones.
- The `restore` command of 0.3 got only `unknown field "began"`. It is now told to use the node's release, and the restore goes on from there.
- `adopt-files` let a recovery go on before it had stored the revocation of all tokens. Had its node failed in between, they would have stayed valid. This was found by reading.

**Played, and sound.**

- A recovery during a split whose parent must first be filled, and one whose child has its copy while the parent is put back to before it froze. The second was expected to lose edits, but the repair of moves already waits for the split. Both are in [abandon_split_test.go](../../internal/ops/backup/abandon_split_test.go).
- A second recovery during a refill (`TestARefillOutlivesASecondRecovery`).
- A child that the program of 0.3 had let begin again, and that had taken edits, keeps them through an upgrade and another recovery. This was played once, and has no test.
- Three nodes of 0.2 were stopped and started on this release. They kept every record, reached protocol 21 and sealed their store. One that was upgraded alone logged that its release is too far from the others, took no edit, and worked again with 0.2 put back. Two that were upgraded waited for the third.
- `make promises-drills` (15 stories) and the simulator's tests passed before these changes.
- The planner's step, which `plansMoves` adds to the status of a settled cluster, takes 0.6 ms for 30 nodes, 1.4 ms for 150, and 25 ms for 1,000 nodes with 4,096 shards (`BenchmarkStep`, five runs each).

**The departures from the design** stand. A lost child whose parent has purged needs the flag, because a backup can no longer be chosen once the shard has taken edits. The presence of `since.json` could not be the seal, because earlier releases write it without copying anything.

**The changed tests** in lasting_test.go follow the adopted rule, and still demand that damage stays aside. All three fail when they are built in the tree of 0.3.
`TestAnOrderThatAnEarlierReleaseStoredIsObeyed` passed there, since its heads named no real space. It now fails against 0.3.
`TestAnEditReturnsThoughItsOldSpaceHasHeardThatItWasApplied` moved a record with a held edit, which is now refused. Its edit now arrives after the move and is held in the new space, and the test waits for its release, which is as late in 0.3.
