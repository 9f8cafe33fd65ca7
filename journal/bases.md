# Bases: send only those that can be used

> **Replaced** in the second core: see [the device's views](device-views.md).

**Decision.** A device keeps every base, and sends only those of fields that have a lens or a rule in its catalog. It marks such a push as *trimmed*.
A shard that needs a missing base stops at that edit, and the device sends it again.

## The problem

[Merging](merging.md#what-bases-cost-measured) needs the value that each author saw. Sent with every update, those bases added 40% to a compressed backlog and 25% to the storm's CPU.
The storm on 256 kbit links went from 8.7 s to 14.3 s, against a limit of 12. Nearly all of the bytes were old values of fields that nothing could ever merge.

## The options

| Option | |
|---|---|
| Send no base, and let the shard ask for those whose writes meet an unseen one | The fewest bytes. But nearly every backlog of the storm meets some, so nearly every device would wait for more round trips, and a shard would have to fold a record to decide an edit. Reasoned |
| Let the server drop the bases | It saves nothing on the way up, and the server would pack again each run that it now stores as it came. Reasoned |
| Trim, and name the catalog's revision in each run | Our first plan. Any migration, even one that only adds a field, would send back every absent device's backlog, unless each slot knew since when it could merge. Reasoned |
| **Trim, and say only that the push is trimmed** | The shard decodes each edit anyway, and can see for itself whether a base that it could use is missing. It need not trust the device's catalog. Built |

A device pushes before it has heard of the migrations that it missed. If one of those gave a first lens or rule to a field in its backlog, the pushes in flight are wasted, at most four. We accept that once for each such
migration, instead of adding a round trip to every connection.

We first overlooked that two kinds of edit are applied later than they are decided: one that the rules hold, and one that follows a moved record. A migration can come in between. So the shard asks for all their
bases. It cannot afford that for rejected edits, of which most backlogs have one. If a field gets its first lens after an edit is rejected, and an admin then applies the edit again, it is a conflict instead of a merge.

## What it costs now (measured)

`lab/bench/node storm` ran three times before the change and three times after it, in turn, on a quiet machine. The fleet makes the same edits with the same bases, and trims them with the Go client's code.

| | All bases | Trimmed |
|---|---|---|
| CPU for each edit | 93.8, 97.5 and 93.8 µs | 74.5, 87.5 and 72.7 µs (−21% at the median) |
| Synced p99 | 199, 191 and 180 ms | 110, 147 and 93 ms |
| Ack p99 | 58, 54 and 57 ms | 43, 50 and 42 ms |

The second trimmed run waited 9 s for its host, against 2 s or less in the others.

We later compared trimmed bases with none, at `55df1fc`. The same server ran the same storm six times, with bases and without by turns. The runs without lacked the line of `workload/memory.go` that sets the base.

| | No bases | Trimmed |
|---|---|---|
| The nodes' CPU for each edit | 42.9, 47.2 and 42.9 µs | 43.4, 46.3 and 41.9 µs (+1% at the median) |

That meets the aim of a tenth, since the runs of one kind differ by more than the two kinds do. The machine had up to four times more work than cores, so we do not report the latencies.

`slow-storm.yaml` ran on a busy machine, with no violation. In two runs, synced p99 was **10.7 and 10.6 s**, against 14.3 s with all bases and 8.7 s with none, and ack p99 was **494 and 510 ms**, against a limit of 500. A returning device sent 32,282 bytes,
which is 7% more than the 30,170 with no bases. Fernhollow has no `merge: text`. A schema whose long notes have it, and are replaced whole, would still pay most of the 40%.

## Three wrong answers

Each has a test that fails on the commit before.

**An HTTP writer with bases and no cursor.** Taken at its word it had seen nothing, so every write through a lens was contested. The 33rd replaced them all and showed conflicts that were none. The shard cannot
notice that a base is the present value, because that takes a lens, and an amendment would then change what it had decided. So the node reads the records first, once for a whole proposal, and gives each edit the cursor that its bases prove.
It is not enough that the writer's own field holds the base: a lens can hide a newer app's change, and that change would be overwritten quietly. The base must give back the present value in every version. A cursor belongs to a whole edit, so contested cells
can still pile up if each edit also overwrites, with no base, a field that somebody else wrote last. They can too while a lens goes on hiding a value. A cursor avoids both.

**A rejected edit that is made again.** A count is 18. One tablet adds 100 and deletes the record, and another adds 1. To make the second again used to give 19, because it dropped its base for fear of counting twice, while a text kept its base and could gain a
word twice. The device, the deleter and an admin can each make it again, and only the shard sees all three. So each op now names the rejected edit, and the space keeps a hash of those that it has applied. The answer is 119, however often it is asked for.

- We first thought to put the name on the edit. But a retry can be rejected in its turn, and the deleter then holds two edits that are one. In the op's `follows`, the name passes through every place that keeps ops.
- The test then gave 1.5 m where it expected 2.5. The deleter had changed the depth too, and made the other's edit again under its own launch, so it was taken to have seen its own change. A repeat now merges with the maker's own later writes.

**Over 1,024 scattered rejections.** A writer's row joined its oldest ranges of rejected numbers, which voided the bases of innocent edits. It now moves them, 256 at a time, to rows of their own, which are read only if an op names an edit that old.
