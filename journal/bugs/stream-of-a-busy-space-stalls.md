# A busy space's stream of changes stalls on an overloaded machine

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the main run of [the promise check](../../lab/promises) on three nodes, with seed 11608 and `--skip load`, as D16. The machine had a load of 260 on 32 cores.
A reader followed the busiest space at version 2. It cut off each request after 4 s, and resumed from its cursor on any node. For 136 s, none of its requests brought anything after position 515, and it had just stood about as long at 509.
When the edits had stopped, one request got 429. The next brought 180 more positions before the check cut it off after 30 s, so the reader had 695 of the space's 1,069. They were in order, with no gap and no repeat.
The first run of seed 11603 had such a stall of 98 s.

**Cause.** It has been reasoned, and not measured. That space had some 200 racing writes to arrays of 50 items, which are slow to replay. By reading, a page of changes first replays the records of up to 1,000 edits to its cursor (`pastsFor` in `internal/shard/reads/changes.go`), and the reader hears nothing until the page is whole.
The time that this may take is a share of the server's own wait of 10 s, and not of the reader's. [A replay that is cut short keeps its progress](replay-outlasts-its-request.md), but only on its node. We do not know why over 30 requests did not add up to one page.

**Fix.** None yet, and none has been tried. It was found too late for a change to be tested. A reader that waits longer does advance, as the last request did. A smaller first page would have fewer records to replay.

**Test.** None. The stall depends on the machine's load, and has not been reduced to a small case.

**Cost.** None.
