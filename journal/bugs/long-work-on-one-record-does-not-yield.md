# Long work on one record did not let other groups go first

**Found by** traces of Go's scheduler, during [the backlog beside a long text](one-backlog-beside-a-long-text-stalls-other-groups.md) and the case `packed` of `make bench-contain`.

**How it showed.** Other groups' ack p99 had once been 327 ms beside the first, and once 401 ms beside the second, against a limit of 250.

**Cause.** A node of two cores answers slowly whenever two goroutines compute without yielding. These did: the packing of long results, which was two fifths of the CPU beside the text; the packing of a long ledger; the deciding of an edit of thousands of ops; and the fold of one record.
A fold also copied a history of 48 MiB in steps that Go cannot interrupt, for up to 164 ms. The garbage collector waited for those on the other core.

**Fix.** Each of those yields. A fold sizes a history once, and copies it in pieces.

**Tests.** `TestLongResultsArePackedWithRests` and `TestLongDataIsPackedWithRests` in `model/wire`, and those in `internal/shard/decide/rests_test.go`. They count the rests.

| Other groups' ack p99 in ms; the versions ran in turn on a quiet machine, beside other benchmarks | Before | After |
|---|---|---|
| Beside the long text | 179, 172, 131 | 105, 68, 114 |
| `packed` | 131, 97, 98 | 41, 69, 157 |
| `moves`, which has not changed | 133, 105, 75 | 138, 124, 92 |

**Neither failure came back on that machine, even before the fix,** so these runs do not prove that either is gone, and `packed` shows no gain beyond its spread. Both stay among the known issues.

**Cost.** None was seen. The backlog beside the text decided 512 edits in 40 s in all six runs.

**What is left.** The long ledger is one row, and the storage engine copies that whole. On a busy machine one such copy took 471 ms, in a run that gave 266 ms before the copies were cut into pieces.
The ledger repeats its text further apart than Zstandard's window of 256 KB, so it packs only to half. We tried a window of 8 MB, in a frame of one segment, which we thought that any release would read. The decoder refused it, and the backlog stopped. It needs a gate and a new format of backups, and is what we would do next.

## The ten seconds of `moves`

That case had once given over 10 s at a load average of 350, and [its yielding](large-moves-and-long-tails-slow-the-neighbours.md) was suspected. We starved three cores with 15 busy processes. It gave 0.8 and 2.1 s with the yielding, and 4.1 and 5.6 s without. With 27 processes, even no attack gave 546 ms, and `moves` 3.6 s.
Each bystander has an edit due every 120 ms, sends one at a time, and counts from when it was due. So once an ack takes longer than that, the figure grows for as long as the attack lasts, and the slowest edits were the last. We saw no stall.

[A script](../../lab/open/limits/edits-of-thousands-of-ops-can-slow-other-groups.mjs) plays the case `packed`. That has broken its limit only once, so it usually passes.
