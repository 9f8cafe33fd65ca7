# A new device compiled the whole catalog again for each of its entries

**Found by** a probe of long chains on a real node.

**How it showed.** With 200 versions, a new device of the SDK took 12 s of CPU to sync. To compile all 500 versions of the same chain once takes 0.5 s.

**Cause.** Each entry arrived by itself, and was recorded before the next came. By its code, the Go client did the same.

**Fix.** Once the catalog has 32 entries, an entry waits for a frame of another kind or for a lull, and those that have come are taken in together. We then played 500 such versions, a catalog of 12 MB, on one real node. A new device of the newest version synced in 11 s of CPU in either client, and one of version 1 in 3.6 s. Racing edits from both ends merged, and a further edit took 30 ms on the node, which stayed under 750 MB.

**Test.** [entries_test.go](../../client/entries_test.go) counts the Go client's compilations. The SDK's side has only the probe.

**Cost.** An entry of a long catalog takes effect up to 0.1 s later.
