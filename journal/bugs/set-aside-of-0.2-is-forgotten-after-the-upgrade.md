# A restore forgot the edits that release 0.2 had set aside

**Found by** an independent test of the operator's tools.

**How it showed.** Release 0.2 restored a backup with `--set-aside`, and was upgraded. A second restore, with only the file store left, applied the damage.

**Cause.** Only a restore of the present release noted its order in the file store.

**Fix.** The first shard's leader notes the order that is in force, once after each start.

**Test.** `TestAnOrderThatTheFileStoreLacksIsNotedThere` in [lasting_test.go](../../internal/ops/backup/lasting_test.go).

**Cost.** None.
