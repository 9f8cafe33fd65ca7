# No leader starts cold

## The problem

When a zone failed, the new leaders rebuilt their marks at the worst moment. Live edits ask for every space at once, and each took 16 to 29 ms, so the survivors ran at 95% of their cores for 3 to 4 s.
A node that came back was handed its shards within a second, all cold, and called itself ready, so the next was stopped. The storm's p99 was 3.4 s with a zone killed, and 5.7 to 8.4 s while each node restarted in turn.

## The options

| | |
|---|---|
| Store each page's marks beside it | It needs a new format, and leaves the tail to be read. [Stored formats lost](cold-records.md#a-stored-format-or-a-file-of-the-nodes-own) for other reasons |
| Have deputies keep whole marks | A trial met the target, for 7% more CPU and twice the memory. A node was ready after 7 to 25 s |
| Make a cold start cheap | Built: marks are made only for the record that is edited |
| Have deputies keep only what is left: the tail, and the pages in the scratch file | Built |

## What we built

Package `warm` looks twice a second at the spaces that have been edited, in the shards that the node may lead next. It follows a space only when its layout has changed, which is at each fold and every 32 KB of log.
So a new leader has at most about 200 edits of each space to read. The deputy files the tail's steps and reads no record, except in tables of children.

Those standby marks are kept apart from the leader's memos, and a space's first transaction takes them over. They hold while the replica, the resolver and the layout's `past` are the same.
The trial made memos outlast other leaders' transactions instead, which put a second set of rules into the commit path.

A follower says in its heartbeat that it is cold, and its leader then does not hand it the shard. That holds for a leader that is being moved away too, so an added node is warm before it leads.
A leader that is stopping, damaged or slow does not wait. `/readyz` fails until the node is warm for all that it may lead. Neither wait is longer than a minute.

## Measurements

    go test ./internal/shard/decide -run xxx -bench Leader/rules -benchtime 1x -cpu 1 -crews 8 -cold -deputy

The spaces have 5,000 records and a tail of 3,000 edits. These are single runs on a busy machine.

| | A space's first live edit | Each live edit of the next two minutes |
|---|---|---|
| Before, cold | 11 ms or more | 194 µs |
| Cold | 3.8 ms | 53 µs |
| A deputy | 0.12 ms | 33 µs |
| The old leader | 0.10 ms | 34 to 41 µs |

These are single runs of `lab/bench/zones`, with 2,000 records in each space, on a busy machine. None had a violation. Warm leaders were not run without the quicker dialling.

| p99; slowest, in seconds | A zone killed | A zone frozen | Every node restarted in turn |
|---|---|---|---|
| Before | 1.5; 1.9 | 5.0; 5.5 | 7.1; 9.5 |
| Quicker dialling | 1.4; 2.0 | 1.9; 2.1 | 3.8; 5.9 |
| That, the scratch file and warm leaders | 0.9; 1.0 | 1.7; 2.5 | 1.2; 1.5 |
| The same, with a quarter of each core taken away | 1.1; 1.4 | 1.8; 2.3 | 2.0; 2.9 |

Two later runs had the full 5,000 records in each space, the deputies' tails in the scratch file, and five cores for the generator. Neither had a violation. Their phases of 40 s had time to restart only five and four of the six nodes.

| p99; slowest, in seconds | No fault | A zone killed | A zone frozen | Nodes restarted in turn | One starved |
|---|---|---|---|---|---|
| Whole cores | 0.40; 0.49 | 0.73; 0.89 | 1.39; 1.44 | 0.85; 1.41 | 1.36; 2.22 |
| `-thief 5` | 0.53; 0.56 | 0.81; 1.03 | 1.45; 2.02 | 0.79; 1.02 | 1.31; 2.00 |

## What it costs

In the national slice's storm, to follow the log cost the deputies 2.5 to 3.3 µs an edit, of which a third is to unpack and decode it. We kept that on in a storm, since that is when a failure costs most.
After a fold, both the leader and the deputy unpack the new pages, at about 2 µs a record. The warmer writes at most 512 MB a second, since the write-ahead log shares its disk.

The third replica is not kept warm. It leads only if the deputy fails before the node that came back is ready, and then pays the cold price above.
A space that nobody has edited since the node started is not warmed either. Its first edit reads its tail, which takes about 1 µs for each edit there.

## A second reading

`TestWhatIsKeptOfASpaceDoesNotOutliveARevision` expires histories under two warm replicas that take turns to lead, and compares every result with the resolver's. It found no difference in 144 histories.
It fails if the scratch file or the leader's marks survive a revision. It does not notice a standby that survives one, which only the test of a rewritten log does. Splits and restores were read, and not played.

## A page that the deputy lacked

The test of a takeover failed once in CI, and then in 4 of 64 runs with eight at once. The deputy's scratch file was not empty, and it had missed no page before the leader was killed. It then missed the space's only page.
We guessed that the file grows before the page is in it, and had the test wait for a count of finished writes. It still failed in 10 of 240 runs, so we took that change back. We do not know the cause, or whether it is new.
