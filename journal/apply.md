# Apply appends, and a fold pays later

> **Replaced** in the second core: see [the leader's transactions](leader-transactions.md).
>
> **Partly replaced.** Apply still appends. But a fold now writes [pages](pages.md), the index of ids is [packed into blocks](index-blocks.md), and Apply's writes are [held in memory](live-edits.md) for some seconds.

## The problem

A storm brings 57 million edits in two minutes, on top of 40,000 live edits a second: about 515,000 a
second, each applied on three replicas. The first prototypes showed where that cost would fall. With
Raft alone, three local processes took 220,000 batched edits per CPU-second. With each edit also reading
and rewriting its 500-byte record, they took 18,000 to 20,000. So apply, not consensus, was 90% of the CPU.

## What was tried

Prototypes, on 30 machines of 2 cores with 128 shards and 40,000 single edits a second throughout. One run
each, on a tunnelled network, with processors that differed by up to 2 times.

| p50 / p99 in ms | Rewrite the record | Append, fold later | The same, with transport writes coalesced |
|---|---|---|---|
| Single edits alone | 18 / 53 | 16 / 43 | 12 / 29 |
| 500,000 a second offered on top: achieved | 269,000 | all | all |
| Single edits in that storm | 8,900 / timed out | 28 / 92 | 17 / 61 |
| Best 20 s burst with singles' p99 under 250 | 100,000/s | 1,000,000/s | 1,000,000/s |
| On one machine: edits per CPU-second, folding paid | 10,000 | 23,000 to 27,000 | not run |

A third design stored records in chunks of 64, to make fewer and larger keys. It doubled or tripled the
bytes written to disk and saved little CPU.

## The choice

Append. A run of edits is one key in the log, however long it is, and a background fold merges the tail
into records. Folding is also cheaper than rewriting, since a hot record is rewritten once for many edits.

Four things had to be settled beyond the prototype. They were reasoned, not measured.

- **What apply must know.** A verdict needs only to know whether an id exists, is deleted, or has a deleted
  ancestor. Each space has a set of 95-bit hashes of its ids in memory, loaded from one small key a
  record. The prototype kept that set as one stored value, but 5% of edits create a record, so nearly every
  fold would have rewritten 85 KB. Hashes rather than strings leave the garbage collector nothing to follow.
  They have random seeds, since [a writer could make XXH3 collide](review.md#a-review-of-the-last-changes).
- **Validation happens before the proposal**, on the node that took the edit, and its rejections travel in
  the command. It runs once rather than three times, and a release that validates more strictly cannot make
  two replicas disagree.
- **A rejected edit keeps its place in the log**, as an empty body. An edit's position and its number then
  both follow from its index, so a change needs one header however many of its edits failed. Forbidden
  edits are the exception: otherwise a subject with no access could push a space's history out of its log.
- **Replicas fold when they like.** Folding is not a command, so it costs no consensus, and a busy replica
  can put it off. The price is that nothing visible may depend on when it happened. Conflicts were the
  danger: they are defined edit by edit, so a fold of one edit and a fold of thousands find the same ones.
  `TestNoReaderCanTellHowAReplicaKeepsItsData` folds, trims, evicts, crashes and copies a replica at
  random beside a plain space in memory, and compares them after every step.

## Where the plan was changed

The first plan had apply write one key a batch. It writes two: the change and the writer's progress. Deriving
progress from the tail fails for forbidden edits, which are not in it, and the second key is a few bytes.
