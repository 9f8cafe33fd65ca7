# Translating an edit that is no longer the latest

> **Replaced** in the second core: see [HTTP on the leader](http-on-the-leader.md).

## The problem

The changes stream and a record's history show old edits at the reader's version. An op cannot always be
translated alone. A write of `site.city` is, at version 1, a write of the whole `address`, so it needs the
street and the postcode as they were at that moment. A shard stores a record only as it is now, pruned. If the
street has been written again since, the old one is gone from the record.

## What was considered

| Option | Why not, or why |
|---|---|
| Send each changed record as it is now | Cheap, but it is no history, and the same cursor would give different lines at different times. Reasoned |
| Store each version's translation with the edit | Puts lenses on the write path, and an amendment could not repair it. Reasoned |
| Store the values that an edit overwrote | Apply would have to read the record, which [apply.md](apply.md) shows that it cannot afford |
| Rewind: keep the surviving cells that are older than the edit | Wrong, as measured below |
| Replay the record's ops from the log | Right, but a pass over the log for every page |

Rewinding looks right, since pruning changes no view. But that law is about the present view only. A test
writes 200 random edits to three records, and compares the stream with what a reader would have been told who had
each record to hand. With replay switched off, these many of the 155 changes were wrong:

| Changes a page | Read at v1 | at v2 | at v5 |
|---|---|---|---|
| 1 | 35 | 2 | 21 |
| 7 | 27 | 1 | 21 |
| all in one | 0 | 0 | 0 |

The last row is the trap. A test that read the stream from the start, in one page, would have passed.

## The choice

Rewind where that is exact, and replay only the records for which it is not. Rewinding is exact for a record's
last write, and for an op whose slots the reader shows as they are. So a follower that keeps up seldom replays,
and nor does a reader at the writer's version. With both in place the test finds no wrong change.

One node, one space of 200,000 edits written at v5 to 5,000 records, a third of them through a lens. This is a
busy shared machine: one run of each whole stream, and the median of nine for the rest.

| | Read at v5 | Read at v1 |
|---|---|---|
| The newest change | 0.8 ms | 0.9 ms |
| The newest 1,000 | 19 ms | 60 ms |
| All 200,000 | 4.1 s | 7.6 s |
| One record's history | not run | 27 ms |

Replay makes a whole stream quadratic in the length of the log. That is bearable only because a space keeps
16 MiB of it. A much larger `--log-bytes` would want an index from records to positions, which every fold would
then pay for. [http-reads.md](http-reads.md) has later figures. Pages have since brought that index, and the stream is now linear.

## What cannot be had

A value that is both overwritten and trimmed is nowhere. An op that may need one is marked `inexact`, rather than
refused or passed off as right. The write that overwrote the value is later in the same stream, so a reader that
follows to the end has the right record.
