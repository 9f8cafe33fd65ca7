# Both sinks stayed with a node that had lost its peers

**Found by** an independent test of the connectors.

**How it showed.** Nothing was delivered for as long as the cut lasted, although the sinks knew two healthy nodes.

**Cause.** The feed asked its shards again for ever, and went on sending lines of progress. A space's own stream did the same.

**Fix.** A node that can serve no shard ends all three kinds of stream, as it already drops its devices.

**Test.** `TestANodeThatHasLostItsPeersEndsItsStreams` in `internal/edge/api`, which failed without the fix.

**Cost.** None.
