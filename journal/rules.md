# Rules that read a record, in a shard that reads none

> **Partly replaced** in the second core. What a rule means stands. The leader now reads the records that it judges, so the costs here are out of date: see [receipts and held edits](verdicts.md).

## The problem

A rule such as "only its inspector may change an inspection" needs the record as it is at the edit's place in the log. But [apply reads no record](apply.md): that
was nine tenths of its cost. A record rests in a [compressed page](pages.md) of 128 KB, behind a tail that may be a quarter of its space. Three things had to hold together:
every replica gives the same verdict, no token can stall a shard (P17), and an ownership rule on every edit adds at most half to the storm's CPU.

## Where the record comes from

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Apply reads the record, with a cache in memory | A miss costs whatever the page and the tail cost, on three replicas, while the shard waits. One edit of 4,096 ops on records of 1 MB would unpack 4 GB. It cannot be cut short either: replicas have different caches, so they would stop at different places |
| The gateway reads the record, judges, and proposes the verdict | Every live edit pays a read's round trip. And the shard must still notice that the record has changed meanwhile, so a busy record could starve its writers |
| Keep the fields' values in a row | The value after an edit cannot be had from the value before. A version 1 `inspector` replaces only the first of version 5's `inspectors`, a merge needs the unseen cell, and an amendment changes every value |
| **Keep the cells that the rules depend on in a row** | Chosen |

That row is the record's *excerpt*. Lenses tie slots into small groups, and no cell outside a group has a say in how those inside are folded, merged or pruned. So apply can run the
ordinary code on the excerpt alone. `TestAnExcerptStaysWhatItsRecordWouldGive` checks that on random trees of migrations.

A record that is older than the rule has no excerpt. The shard then decides nothing, and names the records that it needs. The proposer reads them on one replica, at the writer's
expense, and proposes again with the excerpts. Quotas already measure spaces in that way. An excerpt that is on its way cannot go stale, since any edit that changes it needs
the row too, and a row that exists wins. With no rules, or none on a table, there are no rows.

## What it costs

This is `go run ./lab/bench/node -rules ... storm`: three nodes of two cores, with every edit checked. The rule concerns every edit, and reads a field that is behind a lens and that the fleet also writes. The four rows
ran side by side on eight cores each of a quiet machine, three times, at `8eac0e9`. The fleet did not yet send true bases.

| | CPU for an edit, µs | Over no rules | Synced p99, s | Live ack p99, s |
|---|---|---|---|---|
| The commit before rules | 80.7, 80.6, 80.1 | | 0.66 to 0.69 | 0.39 to 0.51 |
| No rules | 82.0, 80.7, 79.4 | | 0.55 to 0.63 | 0.33 to 0.47 |
| The rule is older than the records | 102.6, 107.1, 100.1 | **+27%** | 1.3 to 1.7 | 0.82 to 1.17 |
| The rule is published just before the storm | 165.6, 174.8, 177.5 | **+117%** | 23 to 24 | 2.5 to 2.7 |

On a busy machine, at a later commit and with true bases, single runs gave 86, 128 and 257 µs for the last three rows.

So the target is met once records have their excerpts, and **missed for each record's first edit after a rule begins to read a new field.** That edit pays for unpacking a page, and for a second proposal.
It used to be paid whenever that first edit came, even months later. Now each shard's leader prepares the excerpts in the background, 512 records at a step. It rests for as long as each step took, and stops during a storm.
They are stored on the same terms as those that a batch brings, so no new argument about staleness was needed. The price is a row for every record of a ruled table, even one that is never edited again.

These ran side by side at `87f383e`, once each, with 1.5 million records, while the host was taking some CPU:

| | CPU for an edit, µs | Over no rules | Synced p99, s | Live ack p99, s |
|---|---|---|---|---|
| No rules | 55.7 | | 0.16 | 0.05 |
| The rule is older than the records | 84.8 | **+52%** | 0.42 | 0.12 |
| The rule is published 70 s before the storm | 80.7 | **+45%** | 0.18 | 0.07 |
| The rule is published just before the storm | 140.9 | **+153%** | 8.0 | 1.3 |

A rule still costs about 25 µs, but an edit without one has become a third cheaper, so the share has grown to the edge of the target. The last row remains a miss. It now lasts only until the preparation ends, and its figure includes
some of that work, which resumes while the benchmark waits for folds. In a profile of it, reading the records was a fifth of the CPU, and we saw no way to make that much cheaper.

At first we voided every excerpt at every change to the catalog, because that was simpler. A profile of the last row showed that each migration would then have doubled the next storm. Excerpts now
last for as long as their slots stay the same. Of what remains, more than half is looking the row up in the store, and about a quarter is judging.

## Bounding the work

An edit of 20 bytes may meet an excerpt of 64 KB, thousands of times in one push. So the judge counts steps, which are the same on every replica. A run has an allowance in
proportion to its size, and stops where that is spent. The proposer then pays 30 ms from the subject's budget, waits its turn, and proposes the rest with a million steps more.

Our first thought was one allowance for a whole batch. That would have made replicas disagree. A replica may commit in the middle of a batch, crash, and replay it. The first runs are then
repeats and cost nothing, so it would have gone further than the others. Each run therefore has its own.

## What a rule means across versions

- **"The field changed" cannot mean "its slot was written".** A version 1 app that corrects a house number writes the whole address, and would trip a guard on the city.
- **Nor can it mean only "its value differs".** Version 3 reads both `escalated` and `in_progress` as `in_progress`, so a version 5 app could move between them past a guard written at version 3. A change that
  shows in none of the rule's version's fields therefore counts for every field that it reaches.
- **Each op is judged, not each edit.** Comparing only the two ends of an edit would let anybody restore a colleague's record, change it, and delete it again.
- **A move counts as a delete.** At first rules judged only edits, and so whoever could write to two spaces could take away a record that they could not delete.
- **A broken rule usually still runs.** Slots are permanent, so a rule about a removed field can be evaluated for ever. It only stops guarding what new apps write. So a rule is taken to be broken when the newest
  version has lost one of its fields, and not when it fails.

## An edit that cannot be judged

| Option | |
|---|---|
| Give no verdict until the rule is mended | Order is kept exactly. But the device's queue stops, for all its spaces, and one value on which a lens fails would stop it for good |
| **Reject it, keep it, and propose it again** | Chosen. The edit leaves its author's screen meanwhile, and later edits pass it |

Two things follow from later edits passing it. An update of a record whose create is held must be held too. And a held write must not undo what the same device has written since. We first compared the device's
clock for that, which would have dropped a write after the clock was put back. The shard now records where each applied edit was first held.

The test that kills nodes while held edits are applied found a bug, though not through its kills. The leader read the edits that were due under one catalog, and
proposed them just after the next. Updates then passed their creates, which had only now fallen due, were marked as tried, and stayed held for good. A retry now names the revision
at which it was read, and the shard passes it over under any other.

Reading the cells for a device's later writes proved wrong in several ways. The shard now [notes each such write as it applies it](bugs/held-edit-lost-after-return.md).

## What the dry run cannot know

The log has each edit's subject, but not its claims. Storing claims with every edit would cost bytes for all, and would keep personal data for as long as the log. So the trial takes
claims from a file, and counts apart the edits whose verdict depends on one that it was not given.
