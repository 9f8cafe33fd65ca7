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
| R30 | An erased photo stays in a former store | Fixed for directories | [Each node deletes it there](../former-stores-and-founding.md). A former bucket is a copy outside the cluster | [former_store_test.go](../../internal/edge/files/former_store_test.go) |
| R32 | `cluster add --wait` ends early | Fixed | The status runs the planner on the nodes' answers. To ask the directory's leader would have needed a new call, and it hears of the node only at its next heartbeat | [settled_test.go](../../internal/replication/cluster/settled_test.go) |
| R33 | A loopback node founds a cluster unasked | Refused where it can tell, and otherwise gone | [It refuses a used store, and warns when it founds](../former-stores-and-founding.md#founding-a-cluster-unasked) | [found.txtar](../../internal/ops/cli/testdata/found.txtar) |
| R49 | A photo outlives its erasure beside a node of 0.2 | Fixed | The gate and its fallbacks are deleted. That rests on the handshake refusing nodes of 0.2 | [loans_test.go](../../internal/edge/files/loans_test.go), and [circles_test.go](../../internal/edge/files/circles_test.go) for what 0.2 left |

## Proofs

**R16.** Take two histories that are the same until a backup. One then erases a record, and the other does not. If the disks, the file store, and every later backup and list are destroyed, both leave the same bytes.
A restore is a function of those bytes, so it keeps the record in both or drops it in both, and to drop it loses data in the second. Devices that were told of the erasure have dropped their copies, but their word is not signed, so to act on it would let any reader erase any record.
The test plays the story, checks the notice and its time, and then takes the step that the notice asks for.

**R33.** The claim that a deleted directory always looks like a first run was too strong, since an outside file store shows otherwise. With the store gone too, a first run and a lost directory have the same flags and the same bytes. The test plays all three cases.
