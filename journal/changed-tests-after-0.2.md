# Tests that changed with the fixes after release 0.2

A model that had written none of these changes read them up to `609a0d7b`, and planted no faults. [Another reading](changed-judges-of-sums-and-parts.md) covers the judges in more depth. New test files were not read.

## Weaker than their reasons need

All but that of the twin stories have since been tightened.

- The audit's `explain` lets an old app's pending text show or hide a colleague's part, so the old bug would pass.
- `judgeSum` allows a doubt about a recount without asking whether its author had missed an edit. Two unexplained doubts went away with that change, untraced.
- `isSameMark`, in the test of recorded histories of 0.1, accepts the reader's name for an array in every history. That lets one real difference pass, and is why `make test-upgrade` no longer fails.
- In the twin stories, any removal in a job excuses all its conflicts that name no field.
- `allowRivals` allows a conflict over a word that is not gone.

## Weaker, with a reason

- The limit on the SDK's size rose from 110,000 to 118,000 bytes, because the fixes took it past 114,000.
- `cutsLike`, and the threshold for a recount, now copy the product's rules.
- A restore with an old data directory sets `KeepTokens`, and an edit from before sign-in is sent later. Both follow deliberate changes.
- Three tests had depended on the machine's speed. One now holds a transaction instead of sending 300 edits, which a new test sends. One keeps its reader from catching up. One waits for a repair to end.

## Later

The fix for a failed `setToken` was undone, so its test is now expected to fail. Nobody else has read that change.
