# The second audit

**The problem.** Moves, files, merging, rules, erasure and the sink were each tested by their own
authors, and never together. Nobody had run files, merges or the TypeScript SDK's moves through faults.
So somebody who had read only the documents wrote [another driver](../lab/audit/second), whose README
lists each promise and its check.

## How it judges

[The first audit](audit.md) has its own model of lenses and merging. That is strict, but the model must
follow every change to the specification, and has been wrong itself. This one needs no model. Each edit
sets its writer's stamp on the record, and the edits are chosen so that their order does not matter:
words and members are added or removed, numbers are added, and other fields have one writer each. The
stamps in a read then fix every value in it. The price is that it cannot judge the order of words in a
text, or a merged field on which some edit was rejected.

## What it found

No run lost an acknowledged edit from a log, applied one twice, or lost a file. Where no edit was rejected, sums, sets and split
fields ended right, texts kept every addition, and the sink equalled the HTTP view. **Most findings involve a move.** The table gives each as it was found.
Most have since been fixed, and [the promises](../docs/promises.md#known-failures) list what remains.

| | Finding | How it was found |
|---|---|---|
| 1 | A token for the old space alone could change records of the new space that had never moved: a forwarded op could name any id, and any parent. An honest device could do so by reusing an id | A probe |
| 2 | Late edits to two moved records were decided record by record, and a later edit did not wait for one that was being forwarded (P5) | 15 times in 25 s, with no faults |
| 3 | A backlog that alternated between two spaces, to moved records, never got a verdict over connections of 500 ms, although the server had applied it (P13) | A device made 646 connections with its queue stuck at 1,168 |
| 4 | During a move, the old space still served the record after the new one had acknowledged an edit to it (P2) | 16 reads of 21,640 |
| 5 | A device's own edit vanished from its view for a while, when it was forwarded and the record came back to the same space (P6) | A few reads in each run |
| 6 | A device with two copies of a moved record overwrote acknowledged values, its colleagues' too, with no conflict, by writing on top of a rejected edit (P12) | Up to six values in a run, and then a probe |
| 7 | A node that was down during `token revoke` honoured the token for a moment after it started | A probe |
| 8 | An erasure returned while the record's first space still served its photo, which went soon after | Once in about 20 erasures under kills |
| 9 | Once a space's log had been trimmed, an erasure left there the photos of a record that had moved on, and photos that had been replaced (P18) | 11 photos in one run, and then a probe |
| 10 | A form from an older copy, saved on top of an edit that was then rejected, removed a colleague's words from a merged text with no conflict (P12) | Once in a run, and then a probe |

Three more things departed from a promise's plain words, and the checker at first only counted them. The first two have [since](merging.md#a-removed-word-that-stayed)
been [fixed](merging.md#conflicts-that-were-none), and so has [the third](one-copy.md). The checker now fails on all three.

- **A removed word can stay in a merged text.** A device merged two insertions as "a X b", and the server as "X a b". The
  device then deleted X. To the server X had moved, so it stayed, with no conflict.
- **A merge that lost nothing can be reported as a conflict,** probably when many writes wait to merge in one field. It happened
  1 to 282 times in runs of 7,000 to 14,000 edits.
- **A device that follows both spaces of a move can show the record without its own edits,** which it made in the other copy, until its feeds catch up.

Attacks with a valid token stopped no node, and none took a node past 901 MiB. The machine was too busy to judge
P17's 250 ms. A stream of edits with 4,096 small merges each, into values of 60 KB, took another group's p99 from 13 ms to 357 ms. At a load average
of 200, one edit of 4,096 ops on a value of 1 MB took it from 58 ms to 620 ms.

## Where the audit was wrong

- It took a word for lost when its author had removed it in a rejected edit, and had then written the field again.
- It missed that a device had been put back to an old copy, if the device was killed before it could record that.
- It expected the edits of a dead launch, still on their way, to precede those of the old copy that replaced it. One landed
  9 s after its device had died. The two are clones, so the checker now demands a conflict there instead, and the server had one.
- Its first victim of attacks shared a thread with the attacker, and so measured the attacker's own work: 722 ms, against 165 ms in a thread of its own.

## The last check

At `180a758` all 109 probes passed, and all four fault runs failed. They covered about 50,000 edits, 70,000 reads and 740 moves. No acknowledged edit was missing from a log or applied twice,
no confirmed file was lost, and the devices converged.

| Promise | What was seen |
|---|---|
| P1, P12 | Once, an acknowledged list item was missing from the final record, with no conflict. Its device had added an item through each of two copies of a moving record. [The cause](one-copy.md) was found later |
| P5 | A device's edits to moved records were applied out of order, 7 times |
| P2 | During a move, a device showed the old copy without an acknowledged edit, 7 times |
| P6 | A device's own edit vanished for a while, twice. Three other wrong reads on devices are undiagnosed |

Two failures at `0ddd8e7` were not mended, and did not recur. Two devices on bad links did not drain in 180 s. And a version 1 write overwrote another writer's part of a split field, with a conflict.
