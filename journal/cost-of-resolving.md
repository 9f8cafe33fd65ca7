# What resolving costs, and what is resolved twice

## The problem

On the national slice, resolving took 22 µs of a storm's edit, against a floor of 3.5 and a whole budget of 55. A quarter of each fold went on resolving the same writes again, to make [checkpoints of claims](derived-claims.md).
A crew of 150 whose notes merge took 10 s to sync, against a target of 3. **Both targets are still missed.** This entry says what was gained, and where the rest is.

## Method

We recorded the requests that a leader got in two runs of `fleet run`, and played them again into one shard in a test's process, on one core and with the collector.
*National* is `national.yaml` at a scale of 0.0007, without its large crews: 137,255 edits to 42 spaces. *Crew* is `hot-crew-merging.yaml`.
Each replay hashed every result in the log and every ledger after the folds, and no change below altered either hash. The harness was not kept, since a recording fits only one release.
The machine was very busy, and equal runs differed by up to a fifth. So single changes are given as their shares of one profile, or from one run.

| µs an edit, in three runs of each in turn | Before | After |
|---|---|---|
| National: all of deciding | 45, 48, 47 | 42, 38, 47 |
| National: folding | 51, 45, 42 | 42, 42, 30 |
| Crew: all of deciding | 88, 86, 89 | 50, 55, 51 |
| Crew: folding | 89, 84, 85 | 57, 66, 68 |

## Where the time went

A third of the national edits need a head. These are their shares of the time in heads, halfway through this work.

| Writes | Count | Share | Stand as written |
|---|---|---|---|
| Arrays, contested | 10,251 | 33% | 10% |
| Arrays, uncontested | 10,258 | 23% | 99.2% |
| Fields with lenses | 16,915 | 22% | 60% |
| Texts that merge | 4,371 | 16% | None |
| Sums | 4,328 | 5% | None |

**Our first guess was that most of this went on following earlier writes. At the leader that was a tenth.** Two thirds went on deciding the write itself, and the rest on reading the record and on keeping heads.
In a fold, though, following was a fifth of all the work, and in the crew's nearly half.

## Claims in a fold

| Option | |
|---|---|
| Log the change to a field's claims with each result | Reasoned. A write that takes a shortcut has no head, so it would still be followed. The others would pay to encode, replicate and store what saves the leader a tenth. Notes would hold values, which erasure would have to find, and it needs a new format |
| Log a whole head after every few writes | Reasoned. It saves about as much as the next row, with the same costs as the last |
| **The fold borrows the heads that the leader has** | Built. No format changes |

A fold runs at the leader, which keeps the heads of busy fields. So when a fold first needs a checkpoint, it asks for them in one transaction.
A head is lent only if it has had no step after the fold's position, and lacks only ordinary ones, which the fold then follows. The fold takes its view first, so an erasure or an expiry in between keeps it from being installed, as it always did.

Making checkpoints fell from 21% of the national folds to 7%, of which a third is their encoding. Lending is 0.5%.
It does nothing for a leader that has just taken over. Nor does it for a tail of over 32 MB, as the crew's is: each fold then takes only the front, and the heads are ahead of it.

Two details make the checkpoint the same byte for byte, which is what the test demands. Fields are put back in the order of their last writes. And an op that wrote several fields has an actor in each head,
which the encoder writes as one, since a lens may later join those fields, and the resolver tells ops apart by their actors' addresses.

A new leader still follows a field's writes since its checkpoint. Those are at most 32 of the record's, and those in the tail.

## A text that a crowd has rewritten

Each of 150 racing writers leaves her words in the text, so a busy note grows to thousands of words. A write then listed all of those to find its rivals, and again for the claims on them.

| Change | Its stage, in thousandths of the crew's deciding before any change |
|---|---|
| Test a claim for being a rival only where that decides something, and first look for its words in its own place | 279 to 44, with the next two |
| Line each side up once for the merge and the rivals, and merge once | Merging: 142 to 73 |
| Try alignments by their deletions, which finds the same one | 75 to 25 |
| Look for all the removed words in one pass | 45 to 17 |

Together the first three took the crew's edit from 88 µs to 59. Up to eight places are each searched for their rivals. More share an index, as before, so that no write's work grows with its square.

## Allocation and decoding

After that the profile is flat: no function of ours has more than 2% of the time in heads. These took that time down by a fifth together, and the bytes that it allocates by a third. None showed by itself above the noise.

- A small array's book is one sorted list, and not 64 maps. Its size is estimated, and not encoded.
- A head is derived without decoding the entries of other fields, and the scratch memory of a step is reused.
- A value is found to be canonical without being decoded.
- A write to an array that is only followed builds neither its cell nor its conflicts.
- Decoded items last through a run of writes to one field, if they are at most twice what the writer has sent. In a backlog of ticks in lists of 50, this and the others took the leader from 110 µs an edit to 70.

## What failed

- **Keeping every head,** and not only those that have had four steps, saved 3% of the time in heads and took 27% more memory for the marks. Most heads are needed only once.
- **A wider window for packing results** would take the crew's download from 128 bytes an edit to 115. Nodes and Go clients of 0.3 refuse it. The quicker level of zstd saves a third of the packing, and adds 8% to every download.
- **Runs four times as long** gave 118 bytes an edit, and no clear gain in time.

## What is left

**The crew.** With three nodes and the generator on eight cores, its p99 is 6.0 and 5.4 s, and the servers use 43 and 38 CPU seconds. A run between those two, of the code before this work, had 8.9 s and 58.
That code also lacked the other changes of the same time, to commits and to reading records. When the machine's load was 160, the crew took 20 s without this work and 26 s with it, on mostly idle cores. We took that for the disk, but did not prove it.

In an earlier run of 8.3 s, the one goroutine that decides the space was busy for 3.4 s. In the replay it also waits about 1 s for the busiest texts, and 0.8 s for results to be packed. It rests while each transaction commits.
Even without merging the crew took 3.7 s, so a quicker merge alone cannot reach the target. The next transaction must be decided while the last commits, as [it now is](deciding-ahead.md).

**Arrays** are over half of the time in heads. Their items are Go maps, which every lens copies. To get near the floor, the resolver must work on encoded items, and touch only those that a write changes. [It now does](packed-items.md), which gained less than we expected.

**An edit still carries its whole value.** A tick in one of 160 lists of 50 items sends 185 bytes, against 7 for a plain edit. A word added to one of many notes sends 115, and its merge brings 140 back.
The crew's results are 920 bytes an edit before packing. Compression already removes every repeat within a run, so nearly all that is left is each value's first appearance in each run.
No way of packing one run by itself can remove that. It takes a form that refers to what its reader already has, and then every reader of the log needs the record, as does a gateway that serves an older SDK. We did not build that.

## How we know that nothing changed

Each quick way has a test against the plain one: alignments, rivals, searches for words, canonical values, shared items, books and checkpoints.
We also hashed every result and every derived claim in the resolver's laws, on the code before and after. They agreed on 137,000 decisions from new seeds, and on 166,000 about arrays.

The test of checkpoints found an older fault in 3 of 400 histories. If an earlier launch had edits pending, the full steps note the value of a formula that a write ends, and the shortcut did not. It now declines such a write.

A second reading found no fault. Checkpoints agreed on 120 new histories, which used 3,256 lent heads. `items.Cut` pairs items by place if their ids agree, which would differ from pairing by id only if an id were repeated.
Such a write is invalid, and a trap for it never fired in the tests of items, lenses and the resolver.
