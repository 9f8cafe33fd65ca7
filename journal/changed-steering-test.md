# A changed test of steering

| Test | Before | Now | Why |
|---|---|---|---|
| `TestADeviceFollowsTheLeaderOfItsShard` | A device that had been moved once was closed with `busy` when its node lost the shard | It is closed with `moved`, and a URL that is not that node's | It goes straight to the next leader, which saves a connection each time that leadership moves |
| `TestAFrozenNodeIsPassedOver` | Synced within 2 s, by the test's own clock | Within 1 s | The second attempt starts sooner |
