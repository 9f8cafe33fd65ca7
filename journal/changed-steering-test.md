# A changed test of steering

| Test | Before | Now | Why |
|---|---|---|---|
| `TestADeviceFollowsTheLeaderOfItsShard` | A device that had been moved once was closed with `busy` when its node lost the shard | It is closed with `moved`, and a URL that is not that node's | It goes straight to the next leader, which saves a connection each time that leadership moves |
| `TestAFrozenNodeIsPassedOver` | Synced within 2 s, by the test's own clock | Within 1 s | The second attempt starts sooner |

## Second reading

A model that did not write the change read both. The second is stricter. The first would have passed with an empty URL, which sends a device nowhere, so it now wants the URL of one of the other nodes.
It does not check that this node leads, since leadership may pass on again.
