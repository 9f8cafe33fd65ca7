# A row of verdicts took the last room of a full storage

**How it showed.** "leave a storage that has no room to write them again" in `js/client/test/storage/damage.test.ts` hung now and then: in 2 of 70 runs. The device stayed `syncing`, with its applied edits still queued. Nothing was lost.

**Cause.** Verdicts that find no room wait in memory, and are recorded by the commit that deletes their edits. But a backlog's verdicts now share a small row. Two of those took 18 of the last 20 KB, and that commit no longer fitted.

**Fix.** Verdicts share no row once the reserve has been released, in this launch or an earlier one. The test then passed 140 runs of 140.

**Test.** "after a relaunch, a backlog's verdicts take none of the last room once it has been released" in `js/client/test/full.test.ts`, which fails without the fix.
