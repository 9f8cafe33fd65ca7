# Merging: a change means the same in every version

> **Replaced** in the second core: see [resolving each write once](resolving-once.md).

**Decision.** Every update has a *base*, the value that its author saw. Two writes to the same slot of a field with a rule
are merged at once, when they are applied. Writes that meet through a lens are merged in the fold, each time the record is read.

## The problem

An address is "12 Elm, Dover, 19901". A version 5 app corrects the postcode, and an offline version 1 app corrects the house
number. The old app has only one field, so it writes the whole address, and the postcode goes back. Two version 5 apps making the
same two changes lose nothing. [The conflict rule](conflict-rule.md) had refused to blend such writes, because it could not tell a
correction from a move, and would have made a York street with a Leeds postcode. The base is what tells them apart.

## Where to merge (reasoned)

| Option | For | Against |
|---|---|---|
| On the device, before it sends | The server stays as it is | The device does not know what it has not seen, and an old app does not know the lenses |
| When the edit is applied, always | One cell for each field | It would run lenses, so an amendment could no longer repair the past (P10). A device that applied the edit before an amendment would also disagree with a replica that applied it after |
| In the fold, always | One mechanism | Each merged cell keeps those under it alive. Two people typing in one note never stop being concurrent, so the chain would reach any limit within seconds |
| **At once if no lens is needed, and otherwise in the fold** | Typing, counting and tagging keep one cell however long they go on, and amendments stay exact | Two mechanisms |

The first plan had only the fold. Live typing is what ruled it out.

## The five holes in the first plan

**Every reader must find the same contested slots.** They come from the surviving cells, so those must not depend on the reader's
catalog. The plan said that a contested cell depends on every slot along its routes. But a lens published later can join one of those
slots to an unrelated one, and a reader with that catalog would then keep a cell that an earlier reader had dropped. So the cell has
a *horizon*, the latest version when it was logged, and reads no further. The law that applying gives the same result under any
later catalog checks this on random version trees.

We also first let a contested cell *change* every slot that it reads. Then a contested `city` stays alive for as long as nobody
rewrites `street`, and a record would slowly fill with them. It now changes only what the write itself marks, and a write-back
that would move a neighbour is refused.

**A backlog over one unseen cell.** A write whose base is its own author's last value replaces that cell and takes over its base.
200 writes over one unseen postcode keep 3 cells instead of 202 (`TestContestedCellsAreBounded`). That does nothing for a sum that
many people add to in different units. But differences can be added in any order, so a sum keeps one cell for each slot: 500 additions
by 40 tablets on four versions never had more than 4 cells. Anything else stops merging at 32 cells, and is a conflict.

**A base that rests on a rejected edit.** A technician adds "Gas leak" in an edit that is rejected, and then "fixed". The second edit's
base has words that the server never had, so a merge would take them for somebody else's deletion and drop them. The device cannot
help, since both edits leave in one push. The record cannot either: the first edit's cell is just as absent if it was applied and then
overwritten. Only the shard knows. Each op names the pending edits that it was made on top of, each writer's row keeps the ranges of its
rejected numbers, and the shard logs the op without its bases. We rejected voiding every base after any rejection, since one deleted
inspection would then spoil the rest of two weeks' backlog. That has since been undone: it gave the rejected words effect, so [such a write now merges](bugs/rejected-change-comes-along.md).

**An amendment can undo a merge.** So whether a conflict merged has to be worked out when it is read, perhaps long after its cells
were pruned. Replaying only the two writes on a blank record is right for a split, and wrong for a convert with other inputs, where it
would hide a real loss. A flag set when the edit is applied would differ between readers. So the conflict holds the few cells that the
merge read. If they are too large for the edit to pay for, it holds none and is shown: telling people needlessly is the safe mistake.

**Two old apps write the same slot.** The fields of the newest version are contested too, as the catalog stood when the edit was
logged. They then merge as two new apps would.

## Text

No library gives the same answers in Go and in TypeScript, so this is our own: a three-way merge of words over the diff of Myers.

- **Words, not characters.** Characters merge "13.5" and "12.7" over "12.5" into "13.7", which nobody measured, and they can cut an
  emoji in two. Words give "13.5 12.7". The price is that two people who extend the same word get it twice.
- **Spaces must not be lined up.** Our first diff treated them as tokens like any other. They outnumber every word, so it would match
  spaces and call an unmoved word deleted and inserted again. A removal by the other side was then undone. The property test found it at its
  second seed. Now only words are matched, and the spaces between them are compared afterwards.
- **No conflict markers.** A clash keeps both sides' words, next to each other. Nothing is lost, so nobody is interrupted.

- **Keystrokes pass through other people's words.** An input that is tied to a record makes an edit of each key. Suppose that a colleague
  has added "a leak", and an offline backlog types "all good" in the same place. Our first merge took the "a" for the colleague's, as
  the same change made twice, and the next key then turned their word into "al". Runs of spaces did harm too: a space that grew
  took the line break after it along. A property test of backlogs of keystrokes failed on 493 of 3,000 seeds. Now a single word is never taken
  as made twice unless it is all that they added, a word that is growing is taken for the later of two equal ones, and each space is a word. No seed fails.
  We considered lining texts up from the end instead. That would put a correction of "Seal worn." into a colleague's added "Pump worn.", so we did not build it.

## What bases cost (measured)

We aimed for a third more bytes in a compressed backlog, and a tenth more CPU in the storm. **Sending every base missed both.** [Devices now leave most out](bases.md); this section is from before that.

`BenchmarkBases` in `lab/fleet/workload` makes the storm's backlogs for 20 crews, and deflates each whole. A *correction* changes one word of a text,
and any other update replaces its value. The figures are compressed bytes for each edit.

| Texts that are corrected | No bases | All bases | Only the bases that the catalog can use |
|---|---|---|---|
| None | 28.3 | 48.4 (+71%) | 30.1 (+7%) |
| Half, as in the scenarios | 32.0 | 44.8 (+40%) | 33.8 (+6%) |
| All | 37.4 | 42.9 (+15%) | 39.0 (+4%) |

`lab/bench/node storm` ran three times each way, in turn, on a quiet machine. The runs without bases had the same edits, less the line of
`workload/memory.go` that sets the base.

| | No bases | All bases |
|---|---|---|
| Bytes up, for each returning device | 30,170 | 42,360 (+40%) |
| Bytes down | 88,900 | 137,700 to 149,300 (+55% to +68%) |
| CPU for each edit | 89.8, 95.3 and 100.8 µs | 108.8, 119.6 and 123.4 µs (+25% at the median) |
| Synced p99 | 183 to 295 ms | 372 to 555 ms |

We had guessed that a difference would make a base small. It does for a correction. But nearly all of the added bytes are on fields that have no lens and no
rule, above all the old text of notes that are replaced whole, and nothing ever reads those.

So the cheaper form is the last column of the first table: keep every base on the device, and leave out, when sending, those that the present catalog has no
use for. We measured its bytes, and built it only later. A device pushes right behind its Hello, before it has heard of the migrations that it missed,
and that is exactly when an old app needs its bases. It would be safe only if a run named the revision that it was trimmed for, and the shard sent back one that was out of date.
It also saves nothing on notes that have `merge: text`. We reasoned against two other forms. A hash of the base cannot be split into parts or compared word by word.
And if the server dropped the bases, it would have to unpack and pack again the runs that it now stores as they came.

**The present figures** are from the same benchmark, with devices that send only the bases which the catalog can use. Bases add 6.4% to a compressed backlog if no text is a correction, 5.3% if half are, and 4.5% if all are. That meets the aim of a third.
In the storm, their cost in CPU is [within the noise](bases.md#what-it-costs-now-measured), which meets the aim of a tenth.

## How many of the storm's conflicts merge (measured)

Few do. The same benchmark applies four backlogs to each crew, of 3,800 edits in all. For each 1,000 edits, 141.3 overwrites are stored, and 23.7 of
them (17%) are hidden as merged or as repeats. That leaves 117.6 to show, against 110.3 with no bases at all: a merge keeps the earlier write alive, so a later one can conflict with it
too. Fernhollow's migrations declare no rules, and most of the storm's conflicts are two random values for the very same field, which nothing could merge.
The gain is in what the record ends with, and in fields that have a rule.

## What the checks found

The fault suite found conflicts that no device told of. An edit that writes one field twice has two conflicts with the same earlier write, of which only one may be
shown, and both SDKs stored the two under one key. Our first fix added the value and the base to the key. Long runs then failed 16 times in 38, on edits that write the *same* value twice.

The audit had assumed that the last write replaces every part, so it got a model of merging of its own. That model was wrong twice, and the system
was right: slots are in order of name, not as they are declared, and a horizon covers the contested slots of a version that is not yet published.

It also found a real fault. A writer's row kept 64 ranges of rejected numbers, and then joined the oldest. A backlog with 95 scattered rejections thus lost the
bases of an edit that rested on none of them. The row then kept 1,024, and [is now exact](bases.md#three-wrong-answers).

## A flag that pruning changed

One random history of `TestLaws` broke the law that pruning changes no view. After a contest, the fold ran every later lens on the routes of the contested
slots, even a lens of a slot that the contest could not change. That gave the same value again. But if the lens failed on the slot's default, it also
marked the field as untranslated, and the mark vanished when the cell was pruned. It takes a fork of the versions. Now a later lens runs only if
one of its inputs may have changed, and [a vector](../spec/vectors/lenses/merging.yaml) shows the case with real lenses.

## A removed word that stayed

[The second audit](second-audit.md) found a word in a text although its author had removed it, and no conflict. A device shows the server's text merged with its pending edits. The server
merges those edits later, with a text that has changed again, and may put two concurrent insertions in the other order. The device shows "a X b", and the server has "X a b". The device's next edit
removes X, with "a X b" as its base. Compared with that base, the server's text has removed X too, and has added a new word X. An addition is always kept.

Our law for texts had missed it, because its tablets never received anything while their own edits were on their way. With tablets that do, 272 of 10,000 histories of 60 steps ended wrong.

| Option | |
|---|---|
| Order insertions so that both always agree | Impossible without remembering removed words. If the server has "p a r" and the base is "p q r", nothing says whether "a" came before "q" or after it. Reasoned |
| Give every word an identity, as a CRDT does | Old apps and HTTP callers write plain strings, and lenses pass plain strings. Reasoned |
| Let the device mark a base that rests on a local merge | This was our first plan. But a form's base comes from a plain copy of the record, which [carries no mark](forms.md). Reasoned |
| Take any word that both sides removed, and one added elsewhere, for a moved one | It drops real words in silence. Both correct "Seal not ok. Pump is ok." by removing "not", and one also writes "Pump is not ok." Reasoned |
| **Follow a word that has surely moved, and report a conflict if it may have** | Built. No history of the 10,000 ends wrong or has a conflict |

Words have surely moved if two of them moved together, or if one stayed within its clause. That is a judgement, as every comparison of texts is: "Seal not ok" and "Seal ok but pump not fine" would pass it.
The rule also serves people who cut and paste. And it ends a second silent case: texts that differ by more than 512 words are not lined up at all, so a removal in the middle used to be undone.

That judgement [dropped a new "not" in silence](bugs/moved-word-drops-not.md). So a change still follows the word, but that is now always a conflict.

## A word that was doubled

In [the third audit](third-audit.md), 2 of 400 texts had a doubled word, or one that had been replaced, and no conflict. We suspected the new rule for moved words, but the cause was older.

**A word depended on its neighbours.** A punctuation mark was a word of its own only before a space. Cy removes some words and leaves "replaced,.", whose first word was then "replaced,". The merge puts Ana's new word after the comma,
and the stored text has the word "replaced" again. Cy's next edit removes "replaced,", which the stored text does not have, and adds "replaced", which is then there twice. Our laws had missed it, because the words that they added and removed had no punctuation.
Now a mark also stands apart before another mark, and before a Chinese or Japanese character, which had the same fault. A test joins every pair of short words as a merge would, and checks that they are cut as before.

**Both sides can seem to move one word.** If "four leaks badly." becomes "four. leaks", the comparison may line up the full stops, and take "leaks" for removed and added again. If that happens on both sides, both add the word.
The merge clashed only if just one side did. Now it clashes whenever a word that both removed from one place is added again, unless both add it in the same place. That also covers two people who really move a word.
We reasoned against dropping one of the copies: each person may have written the word anew, in a clause that needs it.

The new law has three people with two to four offline edits each, and no word is used twice. The table counts the histories, of 30,000 of each kind, that ended with wrong words and no conflict. Those with a conflict are in brackets.

| The edits | Before | With the new cuts | **And the new clash** |
|---|---|---|---|
| Add, replace and remove words, and remove marks | 206 (1,145) | 0 (0) | 0 (0) |
| Each also adds two marks at random | 3,774 (25,693) | 28 (1,994) | 0 (2,022) |
| Half of them move words | 4,234 (12,859) | 3,631 (12,034) | 0 (15,666) |

With the fix, no history lost a word. In 402 of the 17,688 with a conflict, the words were right all the same. The law says nothing of the order of words, of spaces or of marks, or of texts that repeat a word. [A later fix](bugs/retried-text-gains-a-space.md) took away the stray spaces that a merge could leave.

## Conflicts that were none

The same audit counted up to 282 conflicts in a run for writes that had merged. In a run of 7,863 edits we found 46, all of them copies of the conflicts of three writes. Each of those writes had met
many others that were waiting to merge. Each of its conflicts held its own copy of all those cells, so the cost was quadratic. A write may store only so many bytes of conflicts, which is its *allowance*. That ran out, so the later conflicts were stored without the cells that could show them to have merged. Such a conflict is always shown.

A larger allowance would let one tiny op store 100 KB. To tell only the last author would break P12 if an amendment undid the merge. So the first conflict now holds the cells once, marks the
other losers among them, and is expanded when it is read. That also stores less than before.

Two cases must stay, and [the promises](../docs/promises.md#what-is-not-promised) state them.

- **The cells are too large for the write.** An address has 1 MB, and 4,400 tiny edits each change its city. Whether one merged depends on the lens, which can be amended, so the conflict must keep what the
  lens would read. That is 1 MB for each edit, which is [the attack](containment.md) that once stopped every replica. To hide the conflict unseen could lose a value in silence.
- **A word may have moved.** In the example above, the three texts are the same whether somebody moved "not" or wrote it anew. One reading calls for dropping it and the other for keeping it, so people must decide.

We found one more by using the product. Three old apps each correct a different part of an address, and a new app then overwrites one of those parts. All three were told that they had lost, since the test was whether the *address* had been kept.
A conflict is now also hidden if the loser's own change still stands, which means that to make it again would change nothing. Our first version of that broke the law that no part is lost in silence, at its
fourteenth seed. A backlog reports a conflict only at its first write that fails to keep the slot. If that write spared another author's part, we now hid its conflict. A later write of the backlog could then overwrite that part, and its conflict was hidden as a repeat. Both rules now use the same test.

The fault suite then found a conflict that was wrongly hidden, one of 76,597. To find what a plain cell had changed, we folded the context as far as that cell. But the cells that were its neighbours then may since have been pruned, so
the result was not the record of that time. That test now applies only to a cell which sets everything that the winner reads, such as a whole address.

A later run of the fault suite seemed to show that fault again, but there the checker was wrong. If a write's last rival loses nothing, the checker demands that the rival before it be told. It went back past the winner's own plain write
to that field, which had replaced the value 9,000 positions earlier, and had been reported then. It now stops at such a write, as the specification does.

## The limit of 32 merges

The limit has since been [removed](bugs/merge-limit-items.md). What follows is the earlier decision.

**Decision.** The limit stays, and the documents now state it exactly. It is a known failure, because ordinary use can reach it.

In one run of [the second audit](one-copy.md#the-runs), three devices each changed their own part of a split field, and an old app's write then replaced the other two parts. We replayed the recorded writes and their bases through the lens core. The recording does not
give their exact order, so we tried two that fit the times of the verdicts. In both the field reached 32 contested cells, and the same loss followed, one or two writes after the recorded one.

We had written that the limit counts writers. It counts turns. Two writes by one author become one cell only if nobody else's lies between them. The chain of cells ends only at a write whose author had seen all the others, and while somebody is always behind there is no such write.
We had seen this for text, which is why text merges at once. We had not seen that the parts of a split are no different.

We tried two ways to shorten a chain once it has 16 cells. Each history had 100 writes by three devices, two of them on version 1, with ten writes always on their way. No two devices changed the same part. The figures are the histories, of 50, in which a part went wrong.

| | Each device keeps to one part | One changes to another part | A third of the writes undo the last |
|---|---|---|---|
| No limit | 0 | 0 | 0 |
| **The limit of 32** | 39, with a conflict | 39, with a conflict | 37, with a conflict |
| Drop a cell if its author has written the same slot since | 0 | **26, in silence** | 0 |
| Replace what the writer had seen with its base, and merge the later cells over that | 0 | 0 | **1, in silence** |

With only two writes on their way, the limit spoiled 2 of 200 histories of the first kind.

- **Dropping an author's earlier write** would pass the audit, whose writers keep to one part. But Ana may correct the street and later the city, and her second write does not repeat the first change. Only a lens can tell, and applying an edit must run none.
- **Starting again from the base** is the more promising. Its fault comes from joining one author's consecutive writes into one cell. Bo changes "a" to "b", Ana sees that, and Bo changes it back. His two cells become one that changes nothing, so over Ana's base it leaves "b".
  A cell would have to record the position at which it began, which changes the stored format. The replaced cells' authors would also need a way to be told of later conflicts. And it counts unseen writes, so two long backlogs that arrive by turns would still reach the limit.

We reasoned against two more. To run the lenses at the limit, and drop the cells that make no difference, would always merge. But a wrong lens would then drop cells that its amendment needs, in silence, which breaks P10.
A higher limit only puts the failure off, and from about 80 small cells a conflict's allowance is too small to store them, so merges would be shown as conflicts.
