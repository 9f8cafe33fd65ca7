# Resolving on encoded items, and what a step still costs

## The problem

[The last entry](cost-of-resolving.md) left resolving at 22 µs of a storm's edit, against a floor of 3.5. It blamed arrays, whose items were Go maps that every lens copied, and texts that were scanned whole.
**Resolving now takes two thirds of the time that it did, so the floor is still far off.** This entry says what was gained, and why the rest is hard.

## Method

`lab/bench/leader` plays one recording of the national storm into a leader: 101,034 edits, of which 32,944 need a head. For the crew we recorded `hot-crew-merging.yaml` in the same way, with 225,000 edits.
The machine carried three to seven times its cores, and equal runs differed by a factor of two. So old and new code ran at the same time on one core, and `perf` counted the samples of each.
The old code is the same commit with only this work taken out.

| Old; new | Run 1 | Run 2 | Run 3 | Run 4 | Crew |
|---|---|---|---|---|---|
| µs for an edit of a backlog, with the collector | 34; 27 | 45; 35 | 46; 37 | 55; 40 | 79; 62 |
| µs of resolving for each edit, without reading the record | 22; 15 | 28; 19 | 29; 19 | 33; 20 | 42; 29 |
| Bytes allocated for an edit | 8,300; 5,000 | | | | 15,300; 12,200 |
| Objects allocated for an edit | 65; 36 | | | | 51; 27 |

A write to a list of 150 items, in `BenchmarkEditsToOneArray`, takes 40% to 55% of the time that it did. A fold takes as long as before.

## Arrays

| Option | |
|---|---|
| A second resolver for the commonest writes, on bytes | Reasoned. Ticks and additions with no conflict are 79% of the writes, but the cheaper ones. It would save about a fifth of all resolving, and the rules for claims would exist twice |
| Leave the claims of an uncontested write until a contested one needs them | Counted. Only 4,722 of 15,173 writes to arrays have no contested one after them, and those are the cheapest. Two fifths of all go to arrays that get over 64 writes each |
| Resolve only the changed items, cut out of the array | Reasoned. An addition, a removal and a guess all read the neighbours, and a list's conflict has every item |
| **Keep the one resolver, and leave the items encoded** | Built |

An [`items.Packed`](../model/items/packed.go) stands in an array in place of a map. It is the item's canonical bytes, with its id. Items are compared, given a field and encoded as bytes.
A lens that adds, removes or renames a field works on those too, and returns the same item if it has nothing to change. A base is built from its splice, so only the items that differ are read.

Only lists with no lists inside their items are packed, and only if no version gives the field a convert. An item that is not canonical, or has over 1 KB, is decoded as before.
A removed item is opened when it is next read, since a later version may have given its field a convert by then.

This took a third off the time in arrays, together with a pooled session, and claims that need no map for a flat item. **We had expected far more.** The national arrays have three or four items, and a write to an array of one item still costs three quarters of the mean.

## The other changes

| Change | What it gained |
|---|---|
| A step, its write and its resolution reuse their memory. A short journal has no index. A claim is compared with a value without encoding that | With the arrays, 65 objects an edit became 40, and 8.5 KB became 5.6. In the crew it took a fifth off resolving |
| [A short text is lined up with a long one](../model/threeway/short.go) through a table of bits. It finds the very alignment that the search did | Lining up fell from 11% of the crew's resolving to 4% of a smaller whole |
| A word's removers are listed only if its last few do not settle the question | From 11% to 4.5% |
| A book knows whether any claim is a revert's, so their actors need not be read | 2.3% |
| Words are counted in a reused table, and the lists of one resolution share their memory | With the three above, a sixth of the crew's resolving, and 40 objects an edit became 27 |

## What failed

- **Searching for an anchor without its leading space** made anchors twice as slow. We think that Go's search soon turns to a vector loop when the first byte is common, and stays in a slower one when it is merely frequent.
- **Keeping every head,** and not only those that have had four steps, gained 3% of an edit for 27% more memory in the marks. Keeping them from two steps gained nothing.
- **Searching a list of ids twelve times before indexing it** is right for short lists, but failed the test that no work grows with the square of a value. A long list is now indexed much sooner.

## What stands in the way

**The profile is flat.** Allocation is a fifth of resolving, and maps are a twentieth. Of the rest, the 70 largest functions make about half, and none has more than 2.3%. A step passes through many small functions, mostly once each.
When we resolved each write twice in a row, the second time took 50% to 70% of the first. So even perfect caches would not halve it. Only less logic for each write can, and that means a second, narrower resolver for each kind of field.

**A conflict more than doubles the cost of its write,** from about 24 µs to 69 for an array, and from 42 to 101 for a text. Both sides are built as whole values, and then decoded again for the digest.

**Little of the time goes on resolving history again.** The leader follows 17,500 earlier steps to decide 32,944. Half of those are on fields whose writes can take a shortcut, so most are being resolved for the first time.
The other half are 11% of resolving. To log each change to the claims could save little more than that, and every replica would pay to store it.

## Edits that carry only what has changed

We did not build this. It needs a new protocol level in both clients, and a gateway that rebuilds whole values for older ones.

| Load | What it could save |
|---|---|
| The national storm | Under 1 µs of resolving an edit. Writes to arrays with no conflict cost 24 µs on average, and 18.5 if the array has under 64 bytes. An edit of a backlog adds only 58 bytes to the log |
| The merging crew | Packing the results takes about half as long as resolving, and unpacking, validating and logging a seventh as long. A splice would save most of that, and most of the download. The merge itself needs the whole text all the same |
| Lists of 150 items | Most of the leader's time, and of the device's |

So it would not bring the national fleet nearer to its target. It is the next step for crews that merge, and for long lists.

## How we know that nothing changed

We hashed every result, cell, conflict, derived claim, checkpoint and repair in the resolver's random laws, on the old code and on the new. They agreed on 539,000 decisions and 180,000 followed steps, with 600 new seeds for each law, and 900 for those of arrays.
Four more decisions differed, in a test that takes its cases in the order of a map. The old code differs from itself there. A few of the new seeds break a law, in the same way on both.
Both replays give the same log as before, and the national one the same pages after its folds.

These tests stay. The laws of arrays also play flat lists, against a replica that decodes every item. Packed items, alignments, journals, word counts and the comparison of values each have a test against the plain way.
The first of the comparisons found a fault of ours: a field that only the second of two items had was given the name of the next.

The flat lists also found an older fault, in which a second create doubled an item that had moved to another record. It has been fixed.
