# An index of few keys

> **Replaced** in the second core: see [marks](marks.md).

**Decision.** A space's index of record ids is stored in blocks of a few hundred entries, and not as one key for each record.

## The problem

Each record had one key in the store, which said whether it was deleted and what its parent was. A node of the full fleet held 22 million of them.

In the storm on twelve real nodes, flushes and compactions took 9.6% of the CPU. Only a fifth of that was copying, checksumming and writing bytes. The rest was work for each key.
Pebble's events on a local node showed which keys. To compact 3 MB of a shard's index took 90 ms, as long as 33 MB of its pages. And it happened after every few flushes, for two reasons:

- Ids are random, and every space gets new ones, so each flush overlaps the whole index.
- The index shared Pebble's files, or *tables*, with the newest entries of the spaces' logs. Sealing packs those entries and deletes them, and Pebble compacts a table that has many deletions.

## The options

Only the last was built.

| | Why not |
|---|---|
| Give the index tables of its own | That removes the second reason, and not the first |
| More levels in the store, so that less lies under each flush | Pages and segments would be rewritten at each level too |
| No index: derive it from the pages and the tail | Loading a space would unpack 3 MB, and after a restart every space is loaded at once. A list's items would need a scan |
| Apply packs the index when it has many rows | Everybody's edits would wait for a large space |
| Upkeep packs it under a lock that Apply also takes | Acks would wait for a background goroutine that had lost its core, or was reading the disk |
| **Apply writes rows that it never writes again, and a fold packs them into blocks** | Chosen |

When a record is created or deleted, Apply writes a row whose key ends with the next position of the space's log. It never writes that key again once the log has passed that position. So a fold can pack such rows into blocks and delete them while Apply goes on writing, and neither needs a lock.
The index of children is in the same blocks, so an app with many list items gains as much.

## What it changed

A space of 5,000 records has about 25 blocks, and a row for each record that was made or deleted since its last fold. An id takes 18 bytes, where it took 30.
In single profiles of `lab/bench/node storm` on a busy machine, a node's flushes and compactions fell from 2.4 to 1.1 CPU-seconds. That includes the effect of [rarer folds](storm-cost.md#followers-fold-less-often).

The price is that looking up one id takes two seeks and half a block, where a Bloom filter often answered. That happens in the first edits of a space after a restart, and in spaces of over 262,144 records.
