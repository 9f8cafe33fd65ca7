# What the runs under faults really reach

Release 0.4 added paths that run only in certain conditions. A check can pass for ever without entering one, so we counted.
A copy of the product was built with a line at each such path that appended its name to a file. That outlasts a kill, which a metric does not.

## The counts

Each column is one run on three nodes, on a machine with a load average of about 90.

| Path | `fleet faults --spans`, 6 faults | `promises-3`, 60 s | The steered audit | `ordinary --harsh`, 1,600 saves |
|---|---|---|---|---|
| A push across shards takes effect | 537 | 57 | 234 | 20 |
| It is withdrawn | 77 | 381 | 45 | 7 |
| Its sender cannot tell | 2 | 105 | 7 | 5 |
| A staged space is freed after its sender has gone | 2 | 6 | 10 | 0 |
| A new leader goes on from its standby's marks | 14 | 78 | 45 | 72 |
| A leader hands over | 22 | 19 | 131 | 108 |
| An array is resolved item by item | 0 | 4,453 | 0 | 12,138 |
| A device goes first to the node that it remembers | 5, in Go | 0 | 2, in the SDK | 0 |

The handovers were planned, to a deputy, or by a node that was closing or starved. A full node hands over only if the machine is short of CPU: one longer run of the fault suite logged that 7 times.

## The gaps, and what closed them

| Gap | Change |
|---|---|
| The checks of ordinary use, of a record's life and of scopes kept the stores of the SDK and Go in memory. None cut a node off or starved it, and two only killed | `--harsh`: stores on disk, and one fault after another. They are the only runs with queued moves, scopes and Kotlin's forms |
| The rolling upgrade ran only this release's clients | `make test-upgrade-crews`. In 1,600 saves, 20 SDK and 7 Go devices of 0.3 took the new client with edits pending. Nothing was lost in those, or in 5,024 more |
| The audit's devices were seldom idle, so they were seldom steered | Their first launch waits to be steered. The count rose from 2 to over 20 |
| The source's game only killed | `-harsh` also pauses and starves nodes |

We left the short runs of `make test` as they were. It already has five under faults, and each further kind of fault is another way for a busy machine to fail it.

## Spoiled records

Six judges had never been shown one: those of the run of restores, of twin stories, of histories with and without a restore, of removals, of the source, and of the random queues of release 0.1.
Five caught every one. The first caught 19 of 20, and threw on a record that was missing although edits to its items were not. That would have failed the run, but hidden every other finding.

## A second starved node keeps its shards

With `fleet faults --seed 7601 --nodes 3 --spans --rate 1000 --faults 10 --lasting 5s --kinds kill-leader,long-starved-node`, one space's HTTP writer went 10 s and 18 s without a verdict, in two runs on eight cores of their own.
Every node was up for most of that time, and the other spaces answered. The writer gives each try a second, so this shows only that no answer came sooner. Busier machines gave up to 24 s, and the suite fails at 30 s.
No answer was wrong. We guessed that the writer waits behind pushes across shards, which hold its space. That is the lesser half of it.

We then logged every span, every slow round, and what each node made of [its own hunger](starved-nodes.md). The stalled space was led by the starved node, which should have stepped back within 2 s, and took 15 to 27 s.

1. **A node steps back only if most of its peers are fed,** and of three nodes that means both. The last fault's victim says that it is hungry for as long as its hold lasts, although it is no longer behind. The new victim therefore heard "one of two" every 5 s, and stepped back at its first question after that hold had ended.
2. **Its queue was longer than the writer's patience.** With a tenth of its time, the leader took 0.4 to 1 s over each share and its release, and up to six shares waited for one space. The writer's turn was 2 to 3 s away. It gave up after one, and joined the end again.

These are single runs of that seed with six faults, on four cores of a busy machine.

| | Time to step back, in each starvation | Longest stall |
|---|---|---|
| With `--spans` | 0.2, 15.4 and 15.5 s | 10.9 s |
| Without | 0.2 s, not before that fault ended, and 16.8 s | 5.5 s |
| With `--spans`, and a node says that it is hungry only while it is behind | 0.2, 0.4 and 4.1 s | 3.5 s |

The last row is a change of one line, and **we did not keep it.** Under a quota, a node that has no shards is never behind. So two such nodes could each find the other fed, and pass their shards to and fro every 5 s. That needs a trial under real quotas. [It has since been fixed](bugs/a-second-starved-node-keeps-its-shards.md).
We also thought of calling a space slow when a caller gives up behind its shares. But the next stall that we logged was mostly of plain stretches, and each backlog would pay a commit for every change of shard.

## A doubt that we did not trace

The first of those runs failed P12, with a needless doubt. A device had set `contact`, which an earlier version keeps as two names, to `"56447, ls-1"`. Its edit to `"ls-1"` was rejected, for another of its ops.
After a relaunch and a rollback of the schema, it wrote `"58552"`, and the server offered it `"56447, ls-1"`. Nothing was lost. The server may have taken the empty second name for a piece of the rejected edit, but we did not check that.
