# A device hides its pending edit to a record that another writer's create has made again

**How it showed.** In the promise check's run of restores, with seed 9103. In three reads over 2 s, just after a restore, a device did not show its own edit to a drug whose id several writers create. The final state was right.

**Cause.** By reading; the run was not traced further. The edit names [the identity](positions-cannot-tell-namesakes-apart.md) of a lost record, and the download brings one with another identity, so the device takes that for a namesake.
The server knows that the second create would have merged with the first, and applies the edit. No download says so.

**Fix.** None yet, and no code has been written for it. The record could carry how far the author of its create had read, so that a device can apply the server's rule.

**Test.** None yet. `TestAnEditToALostRecordGoesToOneThatWouldHaveMergedWithIt` in `internal/shard/space/identity_test.go` has the server's side.

**Cost.** None.
