# Judging the fault suite by what authors meant

## The problem

The fault suite held each history to a reference translator of 5,000 lines, written from the first core's specification. It computed the same merges a second time, so it shared the specification's mistakes:
98 of its last 131 commits also changed the code that it checked. The second core made it useless at once.

## The options

| Option | Why it lost or won |
|---|---|
| Write a reference for the new specification | It would again agree with every mistake in that. Each of the five faults below follows from the rules as they were written or built |
| Run the real resolver in the checker | That checks replication alone |
| Use the fleet's judge as it was, on the final records | Here 200 records each take hundreds of writes, most of whose texts contain their own separators. The judge gives up on a field once one write is unclear: on 1,941 raced fields in a run of 34,000 edits. It also cannot say what a read in the middle should show |
| **Install the log as a device does, and show the same judge every step** | Chosen. In that run it judged 46,474 values, 15,738 pieces that were replaced unseen, 3,443 sums and 1,546 hidden ops, in 8 s of CPU |

The second core logs the leader's results, so the work falls into two halves. Reads, downloads and conflicts must equal the installed log, which needs no merge rule. Each logged result must then be what its author meant,
given the record just before. The log's `frames=true` was added for this, since a follower may be sent a download in place of entries.

The judge cuts any value into pieces, which are words, members or whole plain values, and remembers who put each there. If a piece vanishes through a write whose author had not seen that, some conflict must bring it back.
That one rule needs no knowledge of lenses or claims, and it found the first five faults below.

## What it found in the product

The laws of `model/resolve` had passed on all of these. [Each now has a story](../model/resolve/unseen_test.go).

1. A device that lacked a record replaced a part of a value, or a sum, with no conflict. Its base was taken to be the present value, so nothing clashed. It is now treated as a program with no base is, which removed a rule.
2. An address of one part lost its claim when somebody added a second.
3. A write over a value that its version could not show never clashed, since the stand-in equalled its base.
4. The words of a merged text had no claim if they had come from a write of the whole value.
5. Nor had they once a neighbouring part had changed.

Its rule that a conflict needs a reason found two more. A create conflicted with its own author's pending create. And an edit that deleted a record and created it again added its figure to the sum that it meant to replace.

A last one needed long runs, two of which had 13 violations in 287,000 edits. Where two lenses split one text, a write through one could rewrite a part of the other, whose author then had no claim on what was left.
[A random test](../lab/judge/splits_test.go) now shows the same judge eight writes to such a text. It failed on 47 of 3,000 seeds, for four reasons, and now passes 100,000.

1. A claim ended when its part was marked as untranslated, although only a neighbour had failed and the value was still on show.
2. What another lens had made of a value was only a side effect, even once it was all that was left of the value.
3. A conflict's lost values undid each other when read in order, since the second went through the other lens.
4. A part was lost only on a clash. But a base that cannot show the part cannot clash over it.

The first guess was to report every side effect that a clash reaches. That raised the failures to 455, by the third fault.

The runs also explained two delays.

- **A verdict that took 30 s.** An edit that follows its record takes three commits, and took as many again when it was sent again, since only the record's seat had its receipt. A run is answered whole, and a try lasts 10 s.
  So a long run never ended, while the feed gave verdicts on its other edits. The edit's own space now keeps the verdict too, in a commit that the next edit needs anyway. Partial answers would also do, but change the protocol and both clients.
- **A run of 40 s that took 403 s.** The Go client read its whole store again after each edit that a full disk refused. We first blamed the checker, which took 3 s.

The promise check's device that never finished syncing may have had the first of these causes. That is not proved, so it stays a known issue.

## Wrong guesses in the judge

- That a second create's null changes nothing. Its user chose it, and it is a conflict.
- That words end at spaces. Lenses join parts with hyphens, and Chinese has no spaces.
- That a piece which leaves its slot is lost. It may be the second member of a set whose first is all that an old app shows.
- That every equal write keeps a claim. A writer's later one stands for its earlier.

## What it does not check

It reads through the real lenses and lays pending edits with the real code, where the reference had its own. [The changed expectations](changed-fault-suite.md) list the rest.

## The simulator

The simulator used to play the part of package `routing` with a copy of its logic. It now runs the real carrier, mover and decider, behind an interface for the node, a clock and a pause.
So bugs can be planted in the code that follows records, and rival carriers race in the real thing.
