# Edits that return after a restore

A row is closed in one of three ways: (1) it is fixed; (2) the product cannot know what was meant, so it says so at the time and keeps the work;
(3) the information exists nowhere, and the command says what is gone. The tests are in [`lab/bugs`](../../lab/bugs).

| | Bug | Way | How | Test |
|---|---|---|---|---|
| R1 | A pending save loses its drag of a colleague's entry | 1 | The save is held until the entry returns | [returning-edits](../../lab/bugs/returning-edits.test.js) |
| R3 | Later HTTP edits and moves are lost | 3 | The command gives the time, and says what to repeat | [held-after-a-restore](../../lab/bugs/held-after-a-restore.test.js) |
| R4 | Edits beyond a device's 4 MiB are lost | 3 | The device and the space list them as `lost`. The command now names them too, since a device that has left the space cannot | [returning-edits](../../lab/bugs/returning-edits.test.js), and the same as R3 |
| R6 | `first()` or `last()` takes another child | 1 | The leader [lowers a late record's birth](../order-of-births.md), which every SDK reads | [order-of-births](../../lab/bugs/order-of-births.test.js), [the law](../../lab/bugs/restores.test.js) |
| R7 | A sum starts from another figure | 1 | The increment is held until the formula gives the figure that its author saw | [order-of-return](../../lab/bugs/order-of-return.test.js), the law |
| R8 | A returned child joins a new namesake | 1 | The child is held until its own parent returns | [namesake-that-moves-in](../../lab/bugs/namesake-that-moves-in.test.js) |
| R9 | A rule holds work if the closing returns first | 2 | It is listed as held, and an admin applies it | order-of-return |
| R10 | A save on a lost HTTP edit stays held | 2 | It is listed as held, and a retry applies it | held-after-a-restore |
| R11 | A reordering stays held | 2 | The same | held-after-a-restore |
| R12 | A child that was written ahead of its job's move is rejected | 2 | The edit is kept, or the move is refused | namesake-that-moves-in |
| R13 | A needless conflict about an order | 2 | The order is the same, and both are told | order-of-return |
| R14 | A repeated revert beats an absent colleague | 2 | She has a conflict, and another run gives her value back | [revert-after-a-restore](../../lab/bugs/revert-after-a-restore.test.js) |
| R15 | An item ended in the wrong record, once | 1 | It returned in 4 of 1,800 histories. A returning move [now gives way to a later one](#a-second-reading) | [returning_moves_test.go](../../model/resolve/array/returning_moves_test.go), the law |
| R22 | One odd read, and one stalled `Sync` | Open | They did not return in seven runs | `make promises-restores-3` |
| R46 | The SDK of 0.2 reads another `last()` after a move | 1 | An arrival ends ties of births, and one pass ends those of earlier releases | order-of-births, [births_test.go](../../internal/shard/decide/births_test.go) |
| R57 | A change that raced with its item's move is applied, where it was a conflict | 2 | Both edits stand, so nothing is lost. The law allows exactly that | order-of-return |

## Why the server cannot do better

- **R3.** The backup lacks the edit, and the cluster is gone. A device may have the resulting cells, but they carry no signature. To take them back would let a user who may only read write anything, under any name.
- **R4.** The device has dropped the edit, and no other has it as an edit.
- **R9.** That an edit had passed a rule before the restore is only its device's word. A modified client could use it to edit any job that was closed since the backup.
- **R10 and R11.** A device that has yet to return looks like one that never will, and a repeated HTTP edit looks like a new one. To judge a held save again at every change [doubled dismissed work](../bugs/dismissed-save-counts-twice-once-a-child-is-mended.md).
- **R12.** An op names its parent by id. If its device never had the parent, that may be a job that the restore has lost, or one that was yet to move in.
- **R13.** The later order arrives when the earlier is not there yet. The conflict takes nothing away.

## What playing the rows showed

- **R12 is narrower than it was listed.** A *new* child of a job that its device never had carries no cursor, so it is not taken for an edit from before the restore. It joins the job in either order, with both clients.
  Only an existing child that is given to such a job is rejected, or has the move refused.
- **An arrival did not wake held edits.** The story that needs it is not that of R12. An edit is held for a child, the child's parent moves away, the child returns there, and the parent moves back.
  If the parent does not move back, the edit stays held until it is retried. To wake it when the child's seat leaves would race with the child's create, and was not built.
- **R13 needs a race.** Of 576 stories of up to three changes to one array, each made after seeing the last, none had a new conflict. With two of them racing, up to 33 did.
- **A sum now starts from what its author had seen, with no restore too.** One vector demanded that an offline increment take in a racing change to the formula's input. Three vectors replace it.

## The law

[`restores.test.js`](../../lab/bugs/restores.test.js) plays seeded histories of four users in two clusters, and restores one of them. In two of three batches it is restored again, from the same backup or a new one, while only some users are back.

- While one user is still away, the others' sums and words must all be there, unless somebody has been told.
- Once all are back, every device must agree with the server, and no edit may stay rejected that is not in the other cluster.
- Each space must then read alike in both clusters, unless some user has lost a conflict that she had not lost.

Three things made the first judges noisy. Racing additions give a list either order with no restore too, so such lists are compared as sets, and users choose entries by name.
A race between an item's move and its removal can go the other way, with the same number of conflicts, so conflicts are counted by their losers. And a removal that an absent user's move had beaten now wins.

A batch of 100 spaces took about 57 s, most of it in the SDK, which tells every space's view of each changed record. A batch of 25 takes about 12 s, on crowded cores.

| Server | Histories | Silent differences |
|---|---|---|
| 0.3 | 75 | 18 |
| 0.4, all mixes, from seed 1000 | 1,375 | 0 |
| 0.4, moved items, from seed 50000 | 1,450 | 2 |

Both of those were bugs, and are fixed. Each has a story in `order-of-return.test.js`. [The second reading](#a-second-reading) has the later runs.

- **Seed 51231.** Bo had moved a colleague's new item, and his move back was pending. The first move was held for the item, but the second was not, and found nothing. The item then ended where the first had put it, with a conflict for Bo.
  The judge only saw it because another of his conflicts had gone. A pending move now waits as a returning one does.
- **Seed 51343.** A removal had lost to its item's move. On its return it followed the item, as a change does, and removed it with no conflict. A removal now stays a stray.

With the SDK of 0.3, 25 histories of formulas ended alike through two restores. With that of 0.2 they did through one, but that SDK does not know these holds: it goes on listing a held edit as rejected after it is applied.
At a second restore it says that the edit had been rejected, which the server cannot tell from a real rejection. The edit is then rejected and kept, as in 19 of 25 histories.

It does not play keeps, rules, or moves between spaces.

## Seen once

- **R22.** `make promises-restores-3` passed four times with seed 71004 and three times with 51033, on crowded cores, with records kept. Neither sighting returned, and neither is known to be fixed.

## A second reading

It fixed four bugs, of which three were new in this release, found one that is still open, and changed the format of backups. Each story failed before its fix. The tests of the format and `births_test.go` were not seen to fail.

| Found | Cause | Now |
|---|---|---|
| After a restore, the clients of 0.2 and 0.3 show an entity that was deleted. New | They date a record by its raised birth | [Births are lowered](../order-of-births.md#why-raising-lost). Played with the released clients. [births_test.go](../../internal/shard/births/births_test.go) demands that no date is too late, and was written after the change |
| The SDK of 0.3 overwrites a finer figure with no conflict. New | The same | The same |
| A sum starts without the parts that its own author had added before a relaunch, offline and with no race: 11 for 231. New | A sight names the pending edits of earlier launches only if they touch its own record, and the formula read children | All the earlier ops of the same device count. [started-sums](../../lab/bugs/started-sums.test.js) |
| An item that was moved to and fro ends in the wrong record, in silence (R15) | A returning move gave way only to a later one that had *found* the item in place, and not to one that had *carried* it there | It is a stray in both cases. Of every route of up to four moves among three records, in every order of return, 48 had ended wrongly |

The first sighting of R15 left no record, so nothing proves that it had this cause. It has the same symptom, and did not return after the fix.
The first fix let any later claim on the item's presence stop the move. The arrays' law showed that this also stopped a move behind a mere undo of a removal, so a claim now says whether it carried the item.
That is one more bit among a claim's flags, which 0.3 ignores and may drop. It then decides as it always did.

### The law

| Server | Moved items, from seeds 100000 and 110000 | All mixes, from seed 120000 | Silent differences |
|---|---|---|---|
| 7129d91e, as it was handed over | 1,800 | 800 | 4: seeds 100145, 100336, 100400 and 110474 |
| ef9128f5, with lowered births | 600 | 300 | 0 |
| With the first fix of moves, as in 70104223 | 1,800 | 900 | 0 |
| With the final one, as in a56e129b and later | 2,700 | 1,300 | 1: seed 113461 |

**Seed 113461 was left open, and [is now fixed](server.md). Release 0.3 has it too.** An item was moved away and back, to stand behind one that a colleague had added. If that addition returns last, the two change places, and nobody is told. No value is lost.
[A test](../../model/resolve/array/returning_moves_test.go) has the story. To replay arrivals as additions are replayed, in `inTurn`, did not mend it.

Four more complaints were the law's own, and it has been mended for each.

- **101899.** A user wrote into an item and then removed it. Only an absent colleague's move had saved it. The judge excuses a word in just that case.
- **122061 and 122558.** A drag draws its position at random, and an entry that is given to another list keeps it. Runs of 122061 differed from one another with no restore. Such a list is compared as a set.
- **112978.** A held edit was released between two users' syncs, so one's view was stale. They now sync until nothing is released meanwhile.

The law moves items between two records. A variant with three records and little but moves played 300 histories. None ended differently in silence. In five, a move that a later one had overtaken stayed held, and its user was told.
Twice the judge missed a word while a user was away: once behind a conflict that it took for another, and once because the word's own author had since replaced it.

### What else was read and played

- **Seed 51343** needed two restores. In the first, the removal returned ahead of the move and found its item, which gave it a former place. In the second it came last, and was taken for an op that had never strayed.
  The story now has both restores, and fails without the fix. The law no longer plays that seed by default.
- **The vector of sums.** The three new vectors are as strict as the old one, and the rule is the adopted one. They missed the bug above since their formula reads only its own record.
  Seven stories over children were played on both servers. One difference from the figure on show remains, as on 0.3: a child that a colleague has meanwhile given to another parent is left out. That is the result of the two edits in turn.
- **The departure from the design** is right, once births fall and do not rise: old SDKs read the right order, which a new cell could not have given them.
- **The SDK of 0.2** lists a held increment as rejected after it is applied. A retry then counted it once.
- **Changed tests.** The arrays' judge now demands a stray for a move behind a later real move, as it did behind a shared one. The story of a changed record's history now looks at the late record, since the other no longer changes.
- **The arrays' law failed on seeds 1145 and 1301,** on 0.3 too, and the judge was wrong. A whole copy brought an item back under a new id, and its device then moved it. The server carries that id along, and the judge now does too. Not run: the PostgreSQL sink, and the postponement for a record that is moving out.
