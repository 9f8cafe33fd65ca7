# `sink --once` succeeded without a job that was moving

**Who found it.** An independent test of the office's tools, by a model.

**How it showed.** Up to four of sixteen moving jobs had no row in any space, until the next run.

**Cause.** Each shard's part of the feed ended by itself. The old space was read after the job had left, and the new one before it had arrived.

**Fix.** Such a stream catches up past the last move that it has seen, stops sending, and lists every shard again. It ends only if that shows no further move. Otherwise it goes round again, and for an admin it has moves held back, as a backup does.

**Options.** To wait only for each departed record's new space never ends under steady moves, since that read shows other departures. It would also leave a record in both spaces.

**Test.** `TestAFeedThatEndsHasEachMovingRecordOnce` in `internal/edge/api`.

**Cost.** Such a stream ends about half a second later. If records move as it ends, moves wait for about a second. A token that is not an admin's may not hold them, so its stream fails after a minute with no quiet moment.
