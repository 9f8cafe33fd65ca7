# Expectations about arrays that changed

[Resolving items](resolving-items.md#closing-the-laws) has the faults of the product that the same histories showed. A model made these changes, and wrote the fixes too.

## Tests

| Test | Before | Now | Why |
|---|---|---|---|
| `arrays.test.ts`, "an item that may be another" | The sides are `omitted` | The lost side is the item as it was, and to keep it brings that back | A wrong guess could not be undone |
| `forms_test.go`, "two who add one key" | Two items | One item and a conflict, as in release 0.1 | It was a silent double |
| `ordinary.test.ts`, a kept tick on an item whose rewording was refused. It was expected to fail | Three items after the `keep` | Four after the `keep`. After the retry exactly the three that were saved, with the tick and no conflict | A copy that turns `a b c` into `c a new` is the same bytes whether it rewords `b` or replaces it. To take `b` away would be an effect of a rejected edit |

## The judge of `TestLaws`

| Seeds | It wanted | It now wants | Why |
|---|---|---|---|
| 2, 32 | Two items change places only if the op placed one | Or if that op also meets somebody's wish, and neither of the two was added beside the other | [The order is mended](order-of-items.md). A new random test asserts the exact order |
| 2810 | A retried op's whole order | Except for pairs that other authors have wanted the other way | The neighbour had been moved without her knowledge |
| 2052, 3127 | A second create adds each item that the record lacks | After an expiry, a stray may stand for it | The item may have moved |
| 2346, 2909, 3313, 12559, 16668 | A conflict for each removal that lands | None if a waiting return puts the item back in the same step | Nothing is hidden |
| 3342 | No conflict between two ops of one device | Unless the later is from a form of another writer that is older than the earlier | The form had not shown it, as in a second tab |
| 5521, 10121, 18926, 20070 | It took an item that a device shows under two ids for a change from one to the other | The one that the user changed, or else left, is meant | Nobody had made that change |
| 7360 | A retried addition is born again, although a `keep` has added its item, which has since moved | A stray | It would be a double |
| 20657 | A retried addition of a step that a `keep` has added writes nothing | It writes its fields, and a difference is a conflict | Two people gave different values |
| 11544, 22740 | It did not know a removed item under the id that a whole copy gave it | It does | The judge's own slip |
| 13648, 18099 | A change has lost to a removal that landed after it | Only to those that stood when it was made | Its own author removed it |
| 11742, 12504, 45581 | Each unseen guess or write is reported | Not if its author did the same again, and that was seen or had seen the change | Nobody acted unawares |
| 12385 | A value under a pending `keep` is unseen | Not the one that won that very conflict | She chose against it |
| 44307, 45698 | A band is unseen if the grade behind it has changed | Only if the band itself was not on show | It was on show |
| 10194, 29360, 41523 | A step's order or stray never meets a guess at its item, or that item's removal | It may | A change to a step is work on its item |
| 14638 | A pending move hides only what its source's pending edits do | Also what its destination's do | A device keeps those cursors |
| 14723, 15134, 15288, 16373 | A second create never removes an item | It replaces the list if the same device made the first. Its removals and writes are judged as any others | A create of a record that exists is an update |

It became stricter in two ways. A `keep` that hides a colleague's later work must tell her, and so must a move to where the item has been removed.

## A second reading

A model that wrote neither the core nor these changes compared the three tests with their differences. It read the judge's rows, but not the judge's code, and did not replay their seeds.

The first two tests are stricter. The third is sound: the user sees a fourth item only while her rewording is among the rejections, and the retry gives exactly what she saved.

No row of the judge lets a value go untold. Most allow a conflict where none was wanted, and those that drop one are cases in which the user had seen the value or nothing is hidden.
But the author of the fixes bent the judge in sixteen places, each for a seed or a few, so it is no longer independent of the code. [The check of ordinary use](ordinary-use.md) is, and should have the last word.

## A second reading

Another model, which wrote none of the resolver or its judge, asked of each change whether a silent loss, a change on the wrong item or a double could now pass.
The three changed tests are sound. The third shows a double for a while, but only to the user who asked for the item. Of the judge's 16 changes, five were too loose, and have been tightened.

| Seeds | What could pass | It now wants |
|---|---|---|
| 2346 and others | A removal that hides work in silence, if a return waited but gave way | The item really comes back, unless a later stray removes it or it is a step of a removed item |
| 5521 and others | She changes an item under both ids, and one change vanishes | That change is a conflict |
| 12385 | A silent overwrite of anything else that the winning op wrote, in any item | Only a value on the conflict's winning side counts as seen |
| 10194 and others | A waiting change to a step lands in a removed item, and its conflict just closes | It loses to the removal |
| 14723 and others | The second create resets the sum, with a colleague's hours in it | She is told, unless its author had seen them |

The other eleven stand.

- Those of 2 and 2810 are about order alone. They are loose, since one mended pair excuses the others that its op reverses.
- That of 3342 only allows a conflict.
- Those of 2052, 7360 and 20657 each require a conflict that holds the value, and prevent a double.
- That of 11544 knows an item by its text, so it cannot tell two of one text apart. Nor can a whole copy.
- In that of 13648, the later removal is judged by its own rule.
- In those of 11742 and 44307, the author had the value or the guess on show.
- That of 14638 allows more conflicts. It excuses one only where the judge cannot tell which form was saved, and then an overwritten value must have been in the base.

The tighter judge found no new fault on the seeds above, or on 1,000 fresh ones. Seven faults were planted, one at a time, and the default seeds of the laws caught six:
an unseen overwrite, a landed removal that tells nobody, a landed change to a removed item's steps that tells nobody, a crossed guess, a return that never lands, and a forgotten alias.
They missed the seventh, which drops the change under a second id. No fault was planted for the rules of 12385 and 14723.

### The seeds that still failed

Of the seeds from 200,000 to 229,999, 17 failed. So do 2810, and 300282 of the fresh ones, with or without the tighter rules. The 30,000 were not played again.

| Seeds | What happens | Verdict |
|---|---|---|
| 223914 | A stray has changes in two forms, and is kept in another record. Only the first form was written | **A silent loss. Fixed** |
| 220976 | A guess was left to a conflict about the list of steps. The two lists came out equal, so there was none | **A missing conflict. Fixed** |
| 214862 | A tick and the addition of its step both wait for their item. The tick came first, and strayed again | It was told, but needless. **Fixed** |
| 204637, 206283, 208439 | She removes an item, keeps an older list without it, and puts it back as it was. The judge took its old values for new ones | The judge's mistake. Fixed |
| 200859 | A kept stray adds its item, and a removal that has waited for it since a restore lands at once | The judge's mistake |
| 201076 | A delete hides work that its author had seen before a restore. The judge remembers only her last download | The judge's mistake |
| 201684 | A retried `keep` gives way to its own author's later `keep` | The judge's mistake |
| 300282 | A waiting removal gives way to a later return. The item stays, and the remover is told | The judge's mistake |
| 211222 | A move names its item by an alias. The item has gone to that record already, and been removed | The mover is told, as of a stray and not of a removal |
| 203213 | A `keep` of a list gives way to its own author's later reordering | A needless conflict |
| 204697, 221262, 229703, 211756 | Meeting a wish reverses two items that the op did not place. The first three follow a restore, and the first two pass since [records list their writers](what-a-copy-holds.md) | An order that nobody asked for. No item or value is lost |
| 229359, 229857, 2810 | An addition is not where its author put it. In the first it was retried after a `keep` had added its step | The same |

Only the last edits of the seeds about order were read, so which wish won in each is not known.

## Closing those seeds

None of them is excepted now. Of the new seeds from 900,000 on, these still fail and are not traced: 933922, 941538, 949830. [An order that is not kept is a conflict](order-of-items.md#a-wish-that-is-not-met-is-a-conflict), and the move of 211222 finds its item under the alias.
The model that wrote those fixes also made these changes. A new conflict changes what the players keep, so an old seed may now play another history.

| Seeds | The judge wanted | It now wants | Why |
|---|---|---|---|
| 2810, 211756, 221262, 229703, 229857 | A pair keeps its order, or has its author's | Or else a new conflict has that very pair in its lost side | Wishes can contradict each other |
| The same, and 203213 | A conflict over order is between two placements | Or its lost side has a pair that the loser had saved, and that this op reversed or failed to bring about | In 203213 the `keep` did not get its order, so she must be told. She is now told once for an item, and not for each later reordering |
| None | A reordering that changes nothing is never a conflict | Only if its pairs hold. If none of them does, it **must** be a conflict | The old law required a silent loss |
| 204697 | An item that was added beside another stays on that side | Unless an author has put them the other way | It overlooked a reordering that came before its item |
| 200859 | A kept stray puts some new item into the list | It has the exact new id, and may be missing only if a removal has waited for that id | The removal lands at once |
| 201076 | A delete reports the work that its author's last download lacked | Unless she had read that work before a restore | She had seen it |
| 201684 | A late removal that does nothing is told | Unless it is a retry, and its own author has since put the item back | That is her later choice |
| 300282 | A waiting removal hides work, if a return has landed before it | Not if the item stays, and the remover has a conflict with that return | Nothing is hidden |
| 401646, 410160 | A removal and a guess that cross are a conflict | Not if a waiting return really puts the item back in the same step | As for 2346. The return closes the conflicts over the removal |
| 708092 | Each move of an item is work that a guess may cross | Only each author's last move is | Nothing is left of her earlier one |
| 800575 and others | A stray replaces any write of its own author's | Not one that she made after the stray | It had counted her later correction as seen |
| 801095 and others | A kept item has no neighbours | It has those that it gets, and may cross a guess at one | A side has only its own item |
| 802726 | A step of a removed item is always removed when asked | Not if the remover has a conflict with a later return of it | As for 300282 |
| 904489 | A delete reports a move that first takes effect after a restore | Not if its author had read that op | She had seen the item there. The judge had this rule for writes already |
| 908601 and others | A guess that lands with its item has no neighbours | It may cross the placement of any item of its list | No list shows where the item stood. This only allows a conflict |
| 229703, 925504 | Two items count as added beside each other if a third was once dragged past one of them | Only if whoever added one had the other on show | Nobody had chosen their order |
| 923044 | After a restore, the stray of a form that was saved twice replaces any later write | Only one that its device had read | The later value stays, and she is told |
| 933922 | A guess that returns after a restore is told to the author of each earlier value that stands | Not if he had read that very guess, and then wrote each of those values again | Bo unticked an item, read Cy's rewording of it, and unticked it again. His later write replaces the earlier one |
| 941538 | A guess that an item was removed crosses the work in it | Not if a waiting return puts the item back in the same step, and it stays | As for 401646. The work is all on show, and the guesser has a conflict with that return |
| None | A write has no conflict with itself over a guess of an earlier edit | It **must** have a conflict if it changes an item whose pending guess is missing. It may have one if the item is not as that guess had shown it | A tick on top of a rejected guess landed on another item in silence, in seed 27110 of `make ordinary` |

The server cannot tell a rejected guess from a rejected rewording by the base alone, so the device lists the items that it presumes. To list them as guessed would have repeated each guess's conflicts for every later edit.

Seed 949830 was a fault of the product. Ana had a conflict with herself over an item that she had moved into a job whose create was pending, and whose cursor was therefore old.
Her own value now counts as seen if her base has it. The first fix applied that to strays too, and the same seed then showed an old tick replacing her later correction.

Seed 601744 was a fault of the product. A change to a missing step strayed again whenever another step was added.
So was 714311, and a worse one. An amendment skipped a record whose only change was the arrival of a removed item, so that kept the wrong lens's values, and the leader decided otherwise than a restarted follower.

Two tests in `lab/bugs` were expected to fail, and are now stricter. Number 18 has four ways to move a word, and wants the exact text among the lost sides. Number 68 wants the exact record and lost order, over HTTP and on a device.

### Second reading

A model that wrote none of these rules read their diffs. The first two were too loose together: any wrong order passed if a conflict offered the right one, and that conflict was allowed because the order was wrong.
A technician who drags an item in a list that nobody else has touched must get her order. So a conflict now excuses nothing if the list was just as she saw it, and her op came in its turn.

We planted a server that refuses every such reordering with a conflict. Of 40 seeds, 1 failed before, on another law, and 28 fail now. The real server passes seeds 1 to 800, and those that had failed.
The other rules are unchanged. That of 908601 is wide, but it can hide only a needless conflict.

Another model read the three later rules: those of 933922 and 941538, and the one about a missing guess. The first two stand, since in each every value is on show or was written again by somebody who had seen the guess.
The third accepted any conflict of the op, even one about another item. It must now be about that item or its whole list. Seeds 41000 to 41399 pass, though they reach that rule only 6 times.

That rule also trusts the device's own list of presumed items. We planted a device that lists none: the default seeds of `TestLaws` passed, and `TestAChangeOnTopOfAGuess` failed.
