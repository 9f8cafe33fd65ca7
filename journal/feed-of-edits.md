# The feed of edits, and the webhook sink

## The problem

A back office that followed the feed of all spaces missed an approval that was then withdrawn, since that feed sends records as they are now. It also needed an admin's token.
A space's own feed has every edit, but takes a stream for each space, and cannot discover new ones. The target was 40,000 edits a second.

## The design

These were weighed on paper, and only the last was built.

- **A log of all edits in each shard.** A cursor would be one number for each shard. But every commit would write twice, and splits, erasure and restores would each need a rule for it.
- **A subscription for each space, merged at the edge.** That is one read for each space and burst, and it still needs a way to find new spaces.
- **The workers of the feed of all spaces, with another read.** They already list the spaces that have changed, regroup after a split, and work out `asOf`. The new read runs the loop of a space's own feed
  over up to 256 spaces. The core stores nothing new. The price is a cursor for each space, and up to 250 ms of polling.

**A gap is an event, and the space goes on.** To stop until somebody acknowledged it would, after a restore, stop every space, while their logs went on being trimmed.
After a restore the feed must not resume at its old position, which may now hold another edit, nor at the head. It resumes after the last change whose epoch is in the lineage of the cursor's.
Where that cannot be known it resumes at the floor, which only repeats edits. So an id is a hash of the space, the position and the time, and leaves out the epoch.

**A pattern must lie within the token's.** The intersection was the obvious choice, but then a token that lost a region would thin the feed with no sign.

**A new state file starts at the start.** The first draft started at the present, as most webhooks do. A container that lost its volume would then have skipped in silence.

**The logs are the sink's only queue.** A spool on disk would outlast a trimmed log, but erasure could not reach it. For the same reason an event is read again after a minute in memory.
There is no dead-letter queue, since that breaks the order. A space that fails takes no more events once 1,000 wait, so that it leaves room for the others.

## Speed

Everything shared three cores of a machine whose other cores were busy. Each figure is one run unless it gives two, so small differences mean little. Each step includes those above it.

| Backlog of 540,000 edits in 18,000 spaces, one node, batches of 100 | Node's CPU for each | Admin's token | Read-only token |
|---|---|---|---|
| First version | 41 and 44 µs | 45,000 a second | 22,000 |
| The list of changed spaces no longer counts their records | 37 µs | 51,000 | |
| The quicker JSON encoder, and a page that grows in larger steps | 34 µs | 53,000 | 29,000 |

A read-only token is held to half a second of work each second, on each node. I guessed that three nodes would triple that. They did not, since a node reads from its own replica if it has one.
To exempt the feed from the budget would have let any token take a node. So its pages are read at each shard's leader, and each node still charges for its part.

| Backlog of 400,000 edits in 2,000 spaces, read-only token | Edits a second |
|---|---|
| One node | 43,000 |
| Three nodes, reading at the node that was asked | 38,000 |
| Three nodes, reading at the leaders | 77,000 and 83,000 |

With 18,000 spaces the last gives 55,000. One request for each edit gave 18,000 a second, and cost the sink 68 µs for each against 10 µs, which is why `--batch` exists.

**40,000 a second was not measured live.** An HTTP write cost the nodes about 130 µs, so three cores took only 22,000 a second. At that rate they were saturated, and the feed fell up to 13 s behind in a 10 s run,
and caught up 4 s after it. At 10,000 a second its lag was 0.31 s at the 99th percentile. Live, the read takes about 20 µs for each edit, of which 70% is rebuilding and translating the record.
So 40,000 a second should take 0.8 s of the 1.5 s that three nodes allow, given idle cores.
