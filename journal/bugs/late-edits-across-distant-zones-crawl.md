# Late edits that cross shards crawl between distant zones

**Found by** the fault suite, the first time that it had `--moves`, `--spans` and `--apart 60ms` together.

**How it showed.** With seed 1, a device still had 2,555 edits pending two minutes after the last fault. It was not stuck: in those minutes, the slow devices each had about five verdicts a second throughout. The checker also reported P1, for reads that were past its audit. The log was still growing then, since the run had not settled.

**Cause.** A second model logged every [span](../across-shards.md) and stretch of a run with six faults. Eight devices want the same four spaces, and their spans keep each other from taking effect:

1. A span that takes effect decides up to 500 edits, but holds its spaces for 0.6 to 1.4 s, since each share takes one or two round trips.
2. A stage waits a second for its sender, and [a guest's](../a-stage-always-ends.md) only about a third of that. The guest's allowance is for one later share, and these have up to three. So a rival that waits has the stage ruled out.
3. The space is then slow for five seconds, in which every sender takes a commit for each change of shard. Nearly nine tenths of the stretches were sent in such a pause.
4. When that is over, all senders try again together, and it repeats every seven seconds or so.

While records still move, most spans also stop at a late edit that has no visit, and the next try has only 10 to 40 edits.

**What was tried.** Each is one run on a busy machine, with the same seed.

| Change | Result |
|---|---|
| None | A device still had 909 edits after two minutes |
| A stage waits for 8 s | It still failed, with 23 edits left on one device. The longest stall of a shard was 27 s, against 9 |
| A guest's stage waits as long as any | The spaces were staged nearly all the time, and the suite saw no verdict from one shard for 45 s |

So the rest protects the other users of those spaces, and no constant mends this. We would next have senders take turns, with a gap between two spans of one space, and have a share say how many follow it. That changes a call between nodes.

**A rough form of that design was then tried, and failed too.** A guest's stage was allowed twelve of its own commits, as if three shares followed. A sender that had waited over 200 ms for a rival's stage made the space slow for as long again, which was the gap. With six faults the run then drained, where it had left 553 edits pending. With all 25, a device still had 1,486, and the longest stall of a shard was 32 s. Each is one run on a busy machine, and the code was not kept. We did not log its spans. A gap does not make senders take turns, which is the part still untried, and a tag in the request would carry the count of shares past release 0.4.

**Fix.** None yet. That run is kept as [a script](../../lab/open/limits/late-edits-across-distant-zones-crawl.mjs), and belongs in `make faults` once it passes. So does the same run without `--spans`, which left 909 edits pending. Moves with `--spans` and `--splits` passed on three seeds, and are in it.

**Test.** The script.

**Cost.** None.
