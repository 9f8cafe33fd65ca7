# `migrate publish` skipped its check of real values if the cluster was slow

**How it showed.** A lens that failed on 200 of 200 records was refused. With the node stalled for four seconds, the same command
published it and said nothing.

**Cause.** The command gave the check three seconds and dropped its error. The node, too, reported success when the shards with
the values had not answered.

**Fix.** The command waits for the check, and publishes nothing if it fails, unless it is given `--allow-loss`. If a lens has met
no real value, the node waits longer for the silent shards, and then answers 503.

**Test.** `TestNothingIsPublishedIfRealValuesCannotBeTried` in `internal/ops/cli/migrate_test.go`, and
`TestASampleWaitsForTheShardsThatMayHaveTheValues` in `internal/edge/api/check_test.go`.

**Cost.** On a slow cluster, a check can take half a minute longer. It can fail while a shard has no quorum.

**Review.** Since the check's errors now stop the command, `publish` and `amend` were each run twice, and `publish` again after a rollback. Each repeat still succeeds.
