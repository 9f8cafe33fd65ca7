# Backlogs that wait for a moved record hold up every other backlog of their shard

**Found by** reading the code, and by an independent test of the core. There another group's backlog waited 7.5 s behind two tablets with late edits, and up to 70 s if their records' shard was down. With the fix it waited under 0.1 s.

**How it showed.** In a test, eight devices each sent 40 edits to a record whose new space was not answering. A ninth sent a backlog to the old space which named no moved record. After 10 s it was told to wait, with no verdict.

**Cause.** A node has two backlogs of each length in flight to a shard. One with late edits kept its place while it waited for other shards, or for a frozen record. When its time ran out, the node took the first shard for stalled, and turned away all that were in line.

**Fix.** A backlog gives up its place when it first meets a record that has moved or is moving. It goes on in a lane of its own, with 16 places for each shard, and in turns of 100 ms.

**Test.** `TestBacklogsPassThoseThatWaitForAnotherSpace` in `internal/edge/gateway`.

**Cost.** A node may have 16 more backlogs in flight to a shard. Sixteen that wait for one dead shard still hold up the other late backlogs of their own.
