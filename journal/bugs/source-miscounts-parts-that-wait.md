# After a restore, the PostgreSQL source doubled a device's addition, or lost the office's

**How it showed.** `TestBothSidesEndEqualThroughKillsAMigrationAndARestore` had failed once under load, and nothing was kept of that. In 48 more histories, four to eight at a time on two cores, seed 7842 left a job with 28 minutes for 26. Nobody was told.

**The cause.** If a lost edit lacks a record when the source sends it again, each of its rows' parts is [deferred](../source.md#after-a-restore). A part had only the values that it set. Its base was whatever the shadow held, and the rest of the way to the row's present values was then sent as a new edit.

1. That way included what had been written back. The office takes a sum from 2 to 6, a device adds 2, and the row has 8. After the restore the source sent 2 to 6, and then 6 to 8, and the device sent its own 2 as well.
2. Reading that code showed a second fault. If a part was tried alone and refused, and a later part changed the same field, the shadow went on as if it had been applied. The part was then dropped as changing nothing, so its addition or its words were lost. The existing story missed this, since its first part happened to be on another field.

| Option | |
|---|---|
| Hold each sum less the differences that wait | Not built. It mends only sums, and a create needs a figure of its own |
| **Give each part the values that it replaced** | Chosen. The shadow then holds, of a field, only what the row has done since the restore |

If a rule refuses a part for good, the row's net change takes over. A sum then starts from the present figure less the parts' differences, so it still leaves out the devices'. Any other field starts from the first part's base.

A part no longer gets the notice that a sum is short, since the office has changed nothing.

**The test** is [`TestEditsThatWaitForALostRecordCountOnce`](../../internal/ops/source/deferred_test.go). Its first four stories gave 9 for 7, 17 for 15, 5 for 7 and 69 for 63.
After the fix, 42 more random histories passed, three of them with that seed.
