# Known bugs of removals, orphans and two judges

The ways to close a bug are: (1) it is fixed; (2) the product cannot know what was meant, so it opens a conflict and keeps the work; (3) the information exists nowhere.

| | Bug | Way | How | Test |
|---|---|---|---|---|
| S8 | An item is cut, and pasted in another record | 2 | [Every removal of a hidden value is a conflict](../removals-of-hidden-values.md) | [hidden-values.test.js](../../lab/bugs/hidden-values.test.js), [the law](../../lab/checks/removals) |
| S9 | An entry is pasted in another field | 2 | The same | [unshown_test.go](../../model/resolve/unshown_test.go), the law |
| S10 | A map's member is pasted under another key | 2 | The same | The same, and [the vectors](../../spec/vectors/lenses/removals.yaml) |
| S11 | HTTP edits cut and paste | 2 | The same | The law, and [deleted_saves_test.go](../../internal/edge/api/deleted_saves_test.go) |
| S12 | A copy is dragged and wholly reworded | 2 | The same | hidden-values.test.js, "a removal beside an unrelated addition" |
| S19 | Two old apps each add one lead | 1 | The claim that marks the gap goes when the gap is filled | [wrap.yaml](../../spec/vectors/lenses/wrap.yaml) |
| S25 | After an `embed`, a child of a missing parent is unseen | 2 | It has the orphan's conflict until its parent is created | [orphans-of-an-embed.test.js](../../lab/bugs/orphans-of-an-embed.test.js) |
| S28 | After an `embed`, a record with no parent is unseen | 2 | The proof is below | The same, and [lists.yaml](../../spec/vectors/lenses/lists.yaml) |
| S42 | A list ended in another order, once | Open | It did not return in 4,620 stories with a held edit | [twins.test.js](../../lab/bugs/twins.test.js) now keeps its evidence |
| R21 | The judge forgets a dismissal at a restore | 1 | It keeps dismissals | [returns.test.ts](../../lab/checks/ordinary/returns.test.ts) |
| R23 | A whole copy brings back a word, and only its last remover is told | 1 | Everybody who has removed it since it was last there is told | [repeats_test.go](../../model/resolve/repeats_test.go) |

## The law of removals

| Programs | Seeds | Stories that break it |
|---|---|---|
| Server and clients of 0.3 | 1 to 100 | 52 |
| This server, with the SDK and the Go client of 0.2 | 501 to 700 | 0 |
| This server, with those of 0.3 | 501 to 700 | 0 |
| This release, before its last fix | 1,001 to 2,000 | 4 |
| This release | 1,001 to 2,500 | 0 |

The Go client does not save a list as a whole, so in the law it changes only arrays and maps.

## S19

The trial fix ended the double, but left the author of the appended item with a claim on the first place. If the second old app named another lead, she was told that she had lost, although her item was still there. Her claim now moves behind the new first item.

## S25 and S28

**Why the newest version cannot show such a record.** After an `embed`, that version has no collection of these records, only a list inside each parent. To show a record with no parent, it would have to choose a parent or invent one, and either is a wrong answer.
To refuse the edit would reject what is valid at its own version, and would break an app that creates a child before its parent. So the record is stored, older versions show it, `untranslated` lists it, and its author has a conflict until it has a parent.

The same silence followed an update that cleared the link or pointed it at nothing, and the undelete of an orphan. Both now have the conflict. A repair used to drop a conflict that its replay did not find again, so it now leaves these alone.

Not covered: an orphan that is older than the `embed` has no conflict, and `migrate check` lists it. If the parent arrives by a move, the record shows, but its conflict stays until it is settled or dismissed. Both follow from the code.

## S42

We played 4,620 twin stories with a hold, a third on each schema, with `SEED` 401, 402 and 403. The one that failed had been among about 4,500 of all five disturbances. The law already compares the order of lists, and none differed. That does not show that the bug is gone.

Three stories broke the law in another way. Each has the same text at both ends, with every word that anybody typed. But a conflict over rival words that the plain story has is missing under the hold, or has its sides exchanged.
They are `list` from number 560 with seed 402, `embed` from 40 with 402, and `embed` from 420 with 403, each with `STORIES=760`. All three [are fixed](../chain-of-rivals.md#a-second-reading).

## R23

Seed 414 failed every time, and needs no restore. Bo and Ana each remove a word, and her whole copy brings it back. The server told only the last remover, who was Ana.

We first told each remover whom the last one had not seen. Seed 26864 then had a needless conflict, with somebody who had herself added the member again. The field's book now notes where each piece last left it, in the journal that it already had for whole values, and the removals since then count.

## The seeds under "Checkers"

The judges stopped at the first broken law, so a needless conflict could have hidden a loss after it. They now play such a history to its end.

| Seeds | What they show |
|---|---|
| Lifecycle 3872 and 4888; arrays 2359, 7200308 and 7300590 | Needless conflicts, and no other broken law |
| Lifecycle 5322 | The judge is wrong. The server ends with the postcode that it had before the restore |
| Lifecycle 41186 and any schema 60993 | They have long played other histories, so they can show nothing |
| Seasons 70002.2, 70005.1, 70005.4 and 70006.5 of ordinary use | Each was played once more, with no loss and no untold loser. A season depends on timing, so these may not be the histories that were first seen |

Lifecycle seeds 400 to 5,399 gave 14 more failures. We replayed eight with release 0.3, where they fail too.

- In eleven, a delete came again while another stood, which had either seen the work or had a conflict with it. In 2615, a held copy was blamed for an addition that was made after it. The judge no longer demands these conflicts, and all twelve pass every other law.
- 4721 and 4968 are needless conflicts.

Of 500 seeds of the arrays from 9,100,001, one fails, as it does with release 0.3. In 9100402 a whole copy brings an item back under a new id, and the item is then moved by that id and back. By our reading the server follows the id, and the judge does not.

## The judge of ordinary use

On seed 91002 it had once called a value lost after an amendment had undone a `keep`, although the device listed the conflict again. It took that conflict for old news. Any conflict that is listed anew now counts. Two runs of that seed did not meet the case again, so only a written history tests it.

## A second reading

**The resolver's judge.** Both of its looser demands are right. Work that a standing delete had seen, or has a conflict with, is hidden with or without the repeated one. A copy that was made before an addition cannot be taking that back.

**The fleet's judge** had become too loose to notice a needless conflict over a removal. It now allows one only if another form gave the item a value that was not on show, or if the work on an entry is in a field with a form that the remover lacks. Each has a planted needless conflict, which the looser judge let pass.

**The changed tests** of dated forms, hidden values, deleted saves, the vectors and the arrays' judge are as strict as the rule allows. Five cases of `spellings.test.ts` still demanded no conflict. They now demand one for each marked item that is removed. That test also read only the first page of conflicts.

**Two cases had no test.** A keep that repeats a removal tells the photo's author again, and a retired field counts while a formula reads it. Both were right. Their tests fail when that code is taken out.

**The shortcut.** The delete of a record keeps it. So does that of an entry, if the list has no field that the deleter lacks, also after a rename. It is lost for the entries of a list with such a field, even an empty one, and for each write of a map of objects that has a lens, even a rename. Only the cells could tell those apart. None of this was timed.

**A rolling upgrade** is not closed. A leader of 0.3 doubts a removal only if the client marks it, and clients of 0.4 mark none. To mark every removal would need three mechanisms in each client, for items, entries and members, and a guess also makes conflicts with a colleague's placements. To hold back the clients' edits until the last node is upgraded would stop all their syncing. So [the guide](../../docs/reference/operations.md#nodes-of-two-releases) says to upgrade the nodes first. No test plays the other order.

## Lifecycle seeds 5,400 to 6,599

**5626: a sum showed too much.** The product was wrong, in both clients, and the judge was right. Ana's addition is applied. A restore loses it, it is rejected when it returns, and she retries it. A second restore then brings back a backup that has the addition. Her device knew where the op had been applied, but compared that only with its copy's cursor, which is now in a new epoch. So the retry showed on top of its own effect, and the seed has two retries of 5. The server counted it once.

| Option | Result |
|---|---|
| Hide the retry if the record lists its edit's number as passed | Reasoned only. A rejected edit is passed too, so an ordinary retry would not show |
| Send the cluster's lineage to devices | Exact, but a change of the protocol. Not built |
| **Hide it if a cell of the record is from that epoch, at or after the op's position** | Chosen. It never hides an op that the copy lacks |

The bug remains if every such cell has been written again since the second restore. It lasts until the retry has its verdict. A client asks for a download only after those verdicts, so it also needs a server that makes the queue wait, or a retry that is made just then. [It was closed later](devices.md#how-they-were-closed).

**6105, 6235 and 6256: a held addition undid a later removal, in silence.** Release 0.3 does so too. Ana adds a member in an edit that is held, and then removes it. The history is trimmed past her removal, and the edit is released. On arrival it gave way, as it should. But the replay in turn, which no longer had the removal, counted as whole, and its value was taken. A replay is now not whole if a later claim's op has left the history. [The test](../../model/resolve/held_trimmed_test.go) has a set, which failed, and a text, which did not.

Such a write then gets the cautious conflicts of any replay that is not whole. In 2,400 seeds that ended three wrong values, and added two needless conflicts, in 857 and 6477. A removal that has expired leaves no claim, so by the code it cannot keep out an addition that is held for longer than the retention.

**6178 and 1596** have a needless conflict, and break no other law. In 6178, which 0.3 passes, Bo adds a word and then cuts its neighbour in a held edit, and Ana replaces that neighbour. The replay takes them for rivals.

The changes to rival words have had [a third reading](../chain-of-rivals.md#a-third-reading).
