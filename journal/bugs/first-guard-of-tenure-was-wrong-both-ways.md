# The first guard against changing others' records refused honest work, and let newcomers in

**Found by** an independent test of that fix, by a model.

**How it showed.** Confirmed work was held after a restore, and offline work was refused after the first scopes, the upgrade or a move. Whoever joined a crew could change all its former jobs.

**Cause.** A lease had no start, and there were none for whole copies before scopes, nor after an upgrade, a move or a restore.

**Fix.** [The design](../who-has-held-a-record.md#wrong-guesses) lists each change, and what the server still cannot tell. An edit to a child with several parents is held until the rules name one.

**Test.** `tenure_test.go` in `internal/shard/scope`.

**Cost.** A space stores one more small row for each subject that downloads it. For a week after a restore or the upgrade, a changed app can pass this guard.
