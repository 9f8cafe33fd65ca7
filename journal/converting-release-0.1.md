# Converting release 0.1

## The problem

The second core stores other things than the first. Release 0.1 kept racing writes with their bases, and merged them at every read. The second
core keeps the merged result, hidden ids in arrays, and a private history. Whatever users stored with 0.1 must still open, whole.

## The choice

An upgrade is a backup taken offline, and then a restore. The old code reads each shard, the converter writes it into a scratch replica of the new
core through ordinary transactions, and that replica writes an ordinary part of a backup. So `restore` and `upgrade` share all but their first
step, and the rows are written by the packages that own them.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does a record's history come from? | Its old cells | Replaying the log. A trimmed log lacks the start: a sum of 10, +5 and +2 would be repaired to 7 |
| Which cell stands for a merged one? | The smallest that reads alike: as written, then its own slot, then the whole field | Always the whole field, which an amendment could change only until the history expires. The design's cell "of the slots that it read" needs the old contest's internals |
| Which revision decided the history? | The present one | The cell's own. An amendment that 0.1 already had would start a repair at once, by other rules |
| What does the retained log hold? | Edits as written, with results found by replaying them under the old rules | No results: a feed would show Ana's 12 where the sum is 17 |
| May devices be sent that log? | No: `Layout.Converted` makes them download | It gives the right values, but other cells and no conflicts, so a later repair would miss such a device |
| What is a moved record's home? | A name for its old identity | The space of its create. No one shard knows that, and a namesake may have the address |
| What is the upgraded cluster's first epoch? | The old one, in `Map.Inherited` | Putting it in `Founded`. It is random, so every later epoch would have stopped being a time |
| What becomes of launches that 0.1 had forgotten? | Its two bounds for each device, which only an edit with a cursor from before the upgrade reads | Dropping them, after which an old copy of a tablet could add to a sum twice |
| How is work that 0.1 rejected for a delete kept? | `Conflict.Unapplied`: keeping it also writes it | A plain hidden conflict, for which `keep` would only have undeleted the record |

## What was measured

- **The released fixture.** The three nodes, the single node and the backup each give all 106 values of the checker's `opened` stage, with no difference.
  The differences that the design allows are all in later stages, which need devices.
- **An amendment of the merged address and of the pressure** gives the same views at versions 2, 3 and 7 as release 0.1 gives.
- **Every story of 0.1,** converted after each edit: 2,504 conversions read alike, and one story is stopped by the check.
- **Random histories** of eight kinds, 40 seeds each: 919 conversions read alike, and 2 are stopped, both over marks inside items. A longer run, which
  converted after every edit and was cut short, stopped on 4 seeds of that kind with items, 1 more over a derived `id` that a version shows in an array, and 1 over a mark in a plain history.
  A cell of a whole field says that both sides of a lens were written, so the reader no longer knows which side a failed item came from.
- **A busy cluster of 0.1, killed** one node before the others, kept every acknowledged edit.
- **The small storm,** run on one node of 0.1 that was then killed: 122,055 records, 119,725 conflicts and a log of 578,000 edits converted in 41 s.
  The storm then ran again on the upgraded node, with no violation.
- **101,527 records** of about ten fields and seven versions took 24.5 s on two cores, of which the check was three quarters. Comparing the versions at once gave
  20.1 s on four, with 42 s of CPU. Each is one run on a busy machine. At that rate ten million records on a node take over half an hour, which **has not been run,**
  and is several times the design's 62 µs a record. Shards are converted one after another, and that is the first thing to change.
- Choosing the worst copy of each shard, and leaving out the fix to receipts below, each fail a test.

## Wrong guesses

- **"A mark with a ticket means that the edit was retried."** A held edit leaves such marks too. The converter gave its record the op's key, so the
  new leader skipped it as done, and the edit was lost. The checker did not see it, since it reads before the leader tries held edits. A stray line
  in a feed did. Marks are now matched by their digests, and a test mends the rule and expects the edit.
- **"Only a server writes a purge."** An erasure turns each op on its record into one, in the writer's own change. The feed announced the erasure at the record's create.
- **"Epochs rise."** A writer's receipts are stored as differences. After a restore of an upgraded cluster, the difference from its random first epoch was negative.

## Not converted at first

[Finishing the upgrade](finishing-the-upgrade.md) says what became of these. Each of them stopped the upgrade with a message:

- A move, a forwarded edit, an erasure, a split or a restore that is under way, and a file that is still owed to another space.
- A create that followed a moved record, where the old space has an address for it and no tenure.
- A kept edit that was partly applied, or whose body cannot be decoded.
- A retry that applied part of an op, and a ticket whose edit the space does not keep, as when that has expired or the record has moved.
  A held edit that has expired leaves such a ticket too. **A cluster that has outlived its retention is likely to stop here,** so this comes first.
- A damaged replica, even if the others are sound. There is no way yet to leave a node out: the new cluster waits for all.
- A record that the check finds to differ.

These are left behind on purpose, or are approximate:

- Conflicts whose records have expired or moved away. The command counts them.
- Where 0.1 absorbed several writers into one cell, only the last has a claim. The value is whole, but a later clash names that writer, and is missed if it is that writer's own.
- Cells do not say which op of an edit wrote them, so their keys have the index 0. The numbers in a moved record's cells stay as 0.1 retagged them.
- Rejected work below a deleted record is named in its conflict, and stays in the kept edit. Keeping that side only undeletes.
- Departures of items, and notes on removed pieces, which the new rules for arrays and claims replace.
- Which items an erased record had given to others, and the marks of items that had left a space with a record. The hashes of its own items are converted, with no test.
- Tombstones of expired ids, the rules' excerpts, the day's quotas, the clocks of expiry, and the traces by which expired edits kept files.
- The copies of departed records that a repair after `cluster abandon` would use. Release 0.1 had none.

Devices' stores have [an entry of their own](converting-devices.md).

## A second reading

A model that wrote neither the converter nor its checks read what those allow. It did not run them.

**The released fixture.** `fixture.tar.xz` and `expected.json` are byte for byte those that were made with release 0.1. The story and the observer differ only in layout, exports and options.
Each rule in `allowed.mjs` is one of the four changes that the design foresaw, and puts one exact value in place of another. Two compare less: Tom's offline rows are matched by record and `sku`, and the new conflict on `keyed`
is compared by its kind, its loser and the two quantities. Neither has an old value to compare with. The checker has become stricter about conflicts after a restore.

| What else is allowed | Verdict |
|---|---|
| `lab/upgrade` compares a conflict only in its record's present space | Sound for the work, which can still be kept there. A loser who had not synced and does not follow that space is not told, as she would be after a move under this release. The guide says where conflicts are listed |
| It compares an overwrite by what `keep("lost")` would change | Sound, since that is what a user can have back. It does not compare the winner's values, or the work in a `delete` conflict. The released fixture does |
| An item with a missing or repeated id gets its own | Sound, and in the guide. All its other values must be equal. For `items 291` the test compares only the number of rows and their `value` |
| The upgrade's own check ignores marks in a record with an array that is stored as a whole field | Wider than it must be: it ignores the marks on that record's other fields too. Values are still compared, and the marks are a known issue |

`TestReadsWhatTheLastReleaseRead` went with the old core, and no page said so. It compared the two cores' readings of random histories. `TestEveryRecordedStateReadsAsItDid` does that for over 2,000 recorded states, but not for each op's changes.
