# Finishing the upgrade

## The problem

[The first converter](converting-release-0.1.md) stopped at a dozen states that release 0.1 can reach. One was any cluster that had outlived its retention.
Its old code still imported live packages, and it converted 5,000 records a second.

## Work that was under way

| Option | Why not, or why |
|---|---|
| Stop, and have the operator run 0.1 again | A busy cluster always has a move under way, and one towards a quarantined space never ends |
| Finish the work offline with the old code | A node may lack the other shard, or have a stale copy. Only the new cluster knows which copies count |
| **Convert each half into the new core's own unfinished work** | Each space is converted alone, and the new core already resumes everything after a crash |

| What 0.1 had | What it becomes |
|---|---|
| A move that has begun | Frozen seats, under the old number. A destination that has taken the records in keeps that reply in a row of its own. In a link it would make backups wait for a source that had forgotten the move |
| An edit on its way after a record | A held edit. Records note the edits that have followed them, so one that had arrived is skipped |
| An open erasure | The first step of a new one, which also finds the children and tells the other spaces |
| A file that is owed | A row that names its sources, which are found from the records and the log entries that brought its hash. To name every neighbouring space would let a known hash fetch a stranger's file |
| A split | The parent keeps its spaces unless it has closed them, and only then does the child count. The map alone cannot say |
| A barred entry | It is passed over, as it was |
| The marks of retries | Keys in the record's ledger. A device's ticket is the sum of its launch and its number, and a move keeps the low 32 bits, so no kept edit is needed |
| A create that followed its parent | Both spaces derive a home from the move that it followed. That fails if the parent moved again, so such a pointer never keeps the real record from coming back |

Matching by 32 bits can skip a retry wrongly, about once in four billion for each old ticket on that same record. Two tickets that the server converted are compared whole.

## Claims of merged cells

Release 0.1 kept one cell for a merged sum, text, set or array, with notes of who had added what. We could have built claims by hand, which needs the insides of two
kinds of book, or stored an invented history, which an amendment would replay. Instead the converter takes each writer's pieces out, has the ordinary resolver put them back,
and stores only the resulting claims, as a trimmed history does. They last until the retention passes or an amendment repairs the record.

## The frozen reader

A tool removed every declaration that no upgrade reaches. `deadcode` finds only functions, so we used `go/packages` to cut types and constants too.
Background upkeep, metering, transfers and the protocol for faults were removed by hand, and 360 lines of reader replaced five packages of replication.
The folder went from 46,500 lines and a dozen live imports to about 40,000 lines and none, although it gained 7,700 lines of values, schemas and expressions.
Most of the rest is reached from `Apply`. To drop that would need a cleanly stopped 0.1 whose replicas had all applied the same entries.

## What the checks found

Every prefix of a node's Raft log is a state in which it could have been killed. So one fixture of 21 KB has every step of two moves, two late edits, an erasure and a split,
each with what 0.1 shows after a restart. The seeded check runs 0.1 itself beside the upgrade. Between them and the random histories, they found these:

- **The freeze itself lost edits.** A pattern that removed the savepoints also removed `ruling.save()`, so replayed rules saw stale records. The released fixture passed. The first busy cluster did not.
  We then compared every remaining function with the release.
- **A held edit was applied twice.** When one follows its record, both spaces keep it with the code of a held edit. Only the one with claims is held.
- **Two conflicts became one.** All released edits have one launch, so two devices' ops had the same key.
- **`keep` could bring back a stale array.** "The record has this side already" had been converted as the value once written, and not the present one.
- **A cursor hid conflicts.** Release 0.1 renumbered a moved record, and the new core assumes that positions only rise. This one was found by reading.
- **An extracted row vanished,** in 1 of 11,737 recorded states, where two items showed one id. We had just dropped the rows from the upgrade's own check as redundant.

Of those states, 20 others had stopped the upgrade. They showed an item with no id or a repeated one, which the new core cannot and need not do, or differed in the marks of
untranslated fields inside items. The latter is a known issue: a cell of a whole field does not say on which side of a lens an item was written.

## Speed

Shards and spaces were converted one after another, and only the check used other cores. Now each core takes a space. On 500,500 of Fernhollow's records at five versions,
that gives 37,000 records a second on four cores, at 98 µs of CPU each (one run, with a profile). The earlier 5,000 was on other data, at seven versions.

| Part | Share of the CPU |
|---|---|
| The retained log, which here has every record once more. Half of this is compression | 36% |
| The check | 32% |
| Records and their pages | 13% |
| Reading, collecting garbage, and writing the parts | 19% |

The design's 62 µs left out the log, and so does 64% of 98. To compare slots in place of views would save about a fifth, and we kept the stronger check.
A space of over 16 MB is not held in memory, but read again for each pass. [The guide](../docs/upgrading.md#downtime) has the downtime at ten million records.
