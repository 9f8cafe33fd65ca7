# A revert said nothing of damage below an earlier offline edit

**Found by** an independent test of the operator's tools.

**How it showed.** Ana changed a sum offline before `--since`, and her edit merged on top of a script's. After the upgrade from 0.1, or once the history had expired, the revert left 1001 and succeeded.

**Cause.** Only her cell was left, and its time was that of her device.

**Fix.** A cell of a field that merges also counts if the log says that it arrived after `--since`.

**Test.** `TestDamageUnderAnEarlierOfflineEditIsListedOnceItsHistoryHasExpired` in `internal/ops/revert/hidden_damage_test.go`, which failed without the fix.

**Cost.** A page of a plan searches the log for that time. If the log has lost the cell's arrival too, nothing tells it from an edit that arrived before the script ran.
