# Deciding an edit whose record is not cached

## The problem

Three real nodes of 8 cores held 25 million records of [the national fleet](../lab/scenarios/national.yaml), in 5,000 spaces. The live edits alone overloaded them, at about 800 µs of CPU each. The storm allows 90 µs for the average edit.

In one node's profile, 32% of the CPU was `Page.Find`, which reads a page of 128 KB from the store and unpacks it, to get one record. Allocation and the collector took about 20%, part of it within that.
The rules asked for over two thirds of those records, and the heads of delicate or contested fields for the rest.

A node led 5 GB of unpacked pages and had a cache of 256 MB. Ids are random, so a space's popular records are spread over all of its 25 pages, and nearly every read missed.
No earlier benchmark had shown it, because each either had no rules or had room in the cache for all of its pages.

The floor is to copy one record of 630 bytes from memory and decode it, which is about 1 µs. A miss took about 250 µs before the collector's share.

## A quick benchmark

`BenchmarkLeader` has two loads with rules, and with as much cache for each space as those nodes had.

    go test ./internal/shard/decide -run xxx -bench Leader/rules -benchtime 1x -cpu 1 -crews 12

In one run on a busy shared machine, the leader took 164 µs for a live edit. In a storm it took 24 µs for an edit of a backlog, which shares each page with about 25 others.
A slice of 1/900 of the fleet on three nodes, with `--cache-bytes` scaled to 3.6 MB, has the same shape as the real profile: 20% in `Page.Find`, and 18% in allocation and the collector.

## What a record takes in memory

We packed 400 of that slice's pages again in small blocks, without their ledgers. A record has 634 bytes, of which its checklist is 252 and its notes 121. In its page it takes 289.

| Bytes a record; µs to unpack a block | One record | 2 KB | 4 KB | 8 KB | ms to pack a page |
|---|---|---|---|---|---|
| S2 | 620; 0.2 | 532; 1.5 | 524; 2.4 | 499; 5.0 | 0.1 to 0.2 |
| S2 with a dictionary for each page | 518; 0.6 | 507; 2.3 | 500; 4.4 | 491; 9.0 | 0.4 to 0.6 |
| zstd's fastest | 575; 3.4 | 437; 8.0 | 410; 11 | 383; 15 | 0.9 to 1.4 |

## The options

| | What it would give, by reasoning from those figures |
|---|---|
| Store pages as small frames that unpack alone | Devices are sent pages as they are, so a download would grow by a third to a half |
| Pages of 32 KB | A miss would cost a third as much, and [a download would be 12% larger](pages.md#the-format) |
| Keep only the records that have been touched | Each edit chooses its own record by Zipf's law, so a quarter of them are outside the busiest tenth |
| Keep only the cells that rules read | Heads would still miss, and a rule reads the checklist, which is the largest cell |
| A larger cache of unpacked pages | It takes over 700 bytes a record, has pointers for the collector to follow, and keeps the pages that folds have replaced |
| The leader keeps the pages that it has read, in S2 blocks of 2 KB | About 2 µs for any record, for 4.5 GB on those nodes. No stored or sent byte changes |

## Wrong guesses

- We expected small blocks to pack nearly as well as a page. Most of a page's gain comes from words and numbers that repeat far apart.
- We suspected that the spaces of a shard were decided one after another. Each has its own goroutine.

## Also in the profile

With rules, each push that creates a record searches the store for held edits, although there nearly never are any. That was 1.4% of the real storm's CPU, and 4% of the slice's.

## The plan

**None of this is built.** A bug that gives a wrong answer was still open, and that comes before any work on speed. We would take the last option.

1. **Keep blocks in `space.Directory`,** which is part of a leader's marks and is already emptied whenever pages are rewritten. The first read of a page packs its bodies and ledgers into S2 blocks, with an index and no pointers.
   `Page.Whole`, `Page.WithoutConflicts` and the marks' `Cells` then unpack one block. They get the page's own bytes, so no verdict can change. A body or a ledger over 8 KB is left out, and is read as it is today.
2. **Give blocks only the memory that marks leave.** Over the bound, drop the oldest space's blocks before any marks. Near the bound, build no more until some space has been quiet for a minute, since to replace blocks would make each miss dearer.
   Count the spaces that are at work too. Today they are not counted: on the overloaded node `shapeshift_marks_bytes` showed 0.2 GB, while the heap had about 2 GB of marks.
3. **Remember that a space holds no edits,** from one push to the next, until one is held.

Those three nodes would need about 6.5 GB for marks and blocks, within their bound of 8 GB. A node of the whole fleet leads twice as many records, so about half of its reads would still miss.
It needs a larger bound, or blocks without the large cells that neither a rule nor a delicate field uses.

This would not meet the storm's target by itself. Pages and their garbage are at most half of the real profile.
