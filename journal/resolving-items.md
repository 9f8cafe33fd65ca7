# The server resolves an array item by item

## The problem

[Hidden ids](hidden-ids.md) say which item a change is meant for. The server must still merge two changes to one array that were made in different versions,
tell whoever loses something, and keep the fields that an old app cannot see. [The specification](../spec/arrays.md#5-resolving-a-write) has the rules. This entry has the choices behind them.

## The options

| Question | The design | Built |
|---|---|---|
| How does a change reach the other versions? | Each item is a small record, with a graph of the lenses over its fields | The change is made in its author's form of the array, and the reader's own lenses give the others. A graph would be a second implementation of every lens over items, which has to agree with the first |
| What had an author seen? | A cursor for each field of each item that a pending write hides | One cursor for the array, and the write's base. A device needs no bookkeeping for items, and an exception no longer names any |
| Two unseen additions with one key | One item or a conflict | One item, and a conflict if their fields differ. The later id becomes an alias, since its device has more edits queued under it |
| Does a record note where an item went? | No | Yes, and only a settlement follows it. Otherwise to keep a stray added the item a second time |
| When are claims cut by item? | Once they are contested | An item that nobody has touched has no entry, and a new one has only its author. The first change to it cuts its claims. Like [all claims](derived-claims.md), they are not logged |

The first choice has a price. Every write decodes the whole array and runs the lenses over all of it, and none takes the shortcut for uncontested writes.

## What it costs

`go test ./model/resolve/array -bench EditsToOneArray` ticks items and writes remarks in a list of 150. These are for one edit, on one core of a busy machine, from two runs.

| Edits | Time to decide | Conflicts |
|---|---|---|
| Uncontested, in one version | 431 µs | 0 |
| Uncontested, in three versions | 679 µs | 0 |
| 200 from ten tablets, none having seen another | 716 µs | |
| 2,000 likewise | 814 µs, or 1.6 s in all | 0.65 |

So the cost grows with the array, and hardly with the race. The bytes do too. In brackets is their share once all the edits are compressed together by zstd:

| Bytes for one edit | Uncontested | 2,000 racing |
|---|---|---|
| Sent by the device | 10,131 (44) | 10,131 (44) |
| The result in the log | 0 | 7,668 (44) |
| In the ledger | 10,367 (68) | 17,772 (84) |

**A tick costs 10 KB before compression,** because a write is the whole array. To send only the difference by id would end that, and was not built.
An uncontested array is not quite free: once its claims have been worked out and packed, they add about 240 bytes for each edit.

## The laws

`TestLaws` plays random histories with `model/pending` as each device: forms, drafts, whole copies, moves, sums, child records, holds, restores, expiry and an amendment.
Its judge knows what each person saw and meant, and a replica that only installs the log must reach the same state. The histories leave out
moves between spaces, erasure, keys and converts. Only stories and smaller random tests cover those.

CI plays 60 seeds. I made the first 1,500 pass, and took that for done. **Of the next 6,000 that I tried, 44 failed.** They showed four faults, which are fixed:

- A whole copy could give two of its items one id, and the leader panicked.
- A delete's conflicts differed between a leader and a replica, since it told ops apart by their actors' addresses in memory.
- A device that showed a twin under both its ids lost the item if it removed one.
- A pending keep showed a fragment of an item that had since been removed, and a form then saved that.

Of those 6,000, 35 still failed. So did 19 of 4,000 more, before the last fix. [They have since been explained](#closing-the-laws).

| Still failing | Of 6,000 | What I saw |
|---|---|---|
| A change to a removed item is silent | 13 | In the four that I read, which all follow a restore, the author is told, but of another remover than the judge expects |
| A needless conflict | 9 | Not read |
| A doubled item | 5 | A create adds an item that has moved out of the record, once that move has expired |
| A wrong value | 3 | Two are late ops that the judge orders otherwise, and the loser is told. The third is not explained |
| A kept stray does nothing | 2 | Not explained |
| An item's order, record or presence changes unasked | 3 | Not explained |

To see that the tests can fail, I planted 24 bugs by hand, one at a time. Each broke one rule, such as "a stray never lands" or "plain lists merge".

| Caught by | Bugs |
|---|---|
| The laws, in 60 seeds | 18 |
| The laws, in 600 | 20 |
| The stories in the package | 23 |
| Either | 24 |

The laws miss twins and fields that are cut into parts, which their schema lacks. They also miss a placement that is lost in silence, and a conflict that a move leaves behind.
The stories miss an item that comes back without its hidden values.

## Closing the laws

I had guessed that most of the remaining failures were the judge's. [Many were](changed-array-laws.md), but reading each one also showed these faults of the product.

| Cause | What happened | The fix |
|---|---|---|
| A stray landed by other steps than a write takes | A removal that had waited replaced its whole plain list, though it names one item (seed 2301) | It replaces nothing |
| | Strays landed twice, if the first added a step (19251) | Each is taken from the list as that now is |
| | A replica dropped the strays that a `keep` had landed, and derived other claims than its leader (13693) | A replay forgets only the conflict that was settled |
| | An item that landed removed and then put back kept its conflicts (2641) | They close |
| A pending edit hid a value, and its device did not say so | A pending `keep` showed an old copy of a removed item, and a save replaced a colleague's photo in silence (18329) | It gives the zero cursor |
| | A pending move left behind the cursors of the item's old record (18298) | They go with it |
| The search for an item stopped early, so a `keep` added a second | It lost an alias at a move (2470), or began only where a pending move showed the item (11886, 28783) | It carries the id, and has three starts |
| An item was on show under two aliases | To remove one removed the item (3121) | One rule for any number of ids |
| The server had forgotten a move | A second create added the item again (2052) | That cannot be decided, so it is a stray |
| A held op had the wrong rank | It counted as of the epoch in which it was released (16270), and a held `keep` as new (22263) | Both rank where they were held |

**The laws do not pass yet.** Of the 30,000 new seeds from 200,000, 17 fail, where about 170 would have. `TestLawsOnSeedsThatStillFail` has them all.

| Seeds | Law | What I saw |
|---|---|---|
| 200859 | A kept stray does nothing | A colleague's removal was waiting for the item that the `keep` added. The product is right |
| 204637, 206283, 214862 | A value is wrong | In the first, the judge seems to cut a returning item against the wrong one of its author's two removals. The second is also a return. The third is not read |
| 204697, 211756, 221262, 229703, 229359, 229857 | The order changes unasked, or is not its author's | Not explained. These may come from [mending the order](order-of-items.md) |
| 201684, 223914 | A removal does nothing | The first is a retried `keep` of a plain list. Not explained |
| 201076, 208439, 220976, 211222 | A conflict is missing | Not explained |
| 203213 | A conflict is needless | A `keep` gave way to its own author's later edit. Not explained |

The check of ordinary use ran four times between the fixes, on three nodes, with seeds 9001 to 9004. In 221,056 saves no item was misplaced by a restore, and no `keep` failed. It still counted 12 errors:

| Errors | Cause |
|---|---|
| 3 | Faults about items, each since fixed with a story: a move to where the item had been removed, a kept removal that a retry undid, and a mended order that broke its own op's swap |
| 1 | Probably a `keep` that undid a colleague's `keep` of an item's field. A story confirmed that fault, and it is fixed |
| 5 | The judge's, by my reading: a tick whose loser was told while its job was deleted, a moved item whose former job was deleted, the removal of a tick that two people had made, and two additions between items that an unseen `keep` had swapped |
| 3 | A retried tag, which is no item |

Needless conflicts were 8.5 to 11.4 in 10,000 saves. The check has not been run after the last of those fixes.

Three choices came from the same work:

- **The lost side of a guess is the item as it was.** It could instead have been "these were two items". But most guesses are right, and somebody who keeps her own side by habit would then make a double.
- **A stray names the record to which its item went,** so a device can send the change after it. To let the settlement itself follow would need one commit in two spaces.
- **The leader, and not the lowering of a program's edit, says whether a match by label is a guess.** It knows what the item has held. A tick that agreed with a colleague's had been a conflict.

## The ordinary-use check

[That check](ordinary-use.md) drives real SDKs against real nodes, and found what the laws could not, since it has two spaces and programs that use HTTP.

- To keep a stray added its item, although that lived on in another space. The device now writes the change there.
- A move into a deleted job hid a colleague's work on the item, and told nobody.
- A program's stale base was matched with the present items by guessing, so a tick could land on the wrong one. The server now finds the item by the values that it has held.

These are runs of 20,000 saves without restores, with all the findings and not only those about items:

| | Seed 101, after the first two fixes | Seed 101, after all | Seed 202, not used for any fix |
|---|---|---|---|
| Changes on the wrong item | 1 | 0 | 0 |
| Doubles | 0 | 0 | 0 |
| Silent losses | 12 | 5 | 10 |
| Losers who were not told | 11 | 10 | 7 |
| Keeps that did not bring the work back | | | 4 |
| Needless conflicts | 21 | 22 | 21 |
| Wrong guesses, which were conflicts | 39 | 11 | 5 |

So the check still failed. I read the trace of each silent loss about items that the last two runs printed, and of most of the untold losers. In each, somebody had kept the lost side of a conflict on purpose,
mostly while the item or its job was out of sight. The judge credited a keep only if it saw the effect on a screen, so it blamed the step at which the item reappears.
Those traces do show that a keep tells the former winner nothing. Most of the needless conflicts have not been examined.

The judge has since learnt to follow what happens out of sight. With that, and the later fixes, seed 202 passes: it has 19 needless conflicts, 2 wrong guesses and none of the other findings in the table.
