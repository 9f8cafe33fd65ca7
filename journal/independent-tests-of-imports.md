# Independent tests of imports

After release 0.4, an upsert came to compare each row with [what the same subject's last row said](what-a-row-said.md). The PostgreSQL sink and the feed of edits had fixes too. An independent test, by a model, then tried to break all three. Timings are from a busy machine.

## What it found

It found five regressions. It mended three, each with a test that failed on the old code: the sink kept an erased contact in any row with a filled added column, [a rule made an unchanged row bad](bugs/unchanged-row-was-bad-if-a-rule-froze-its-record.md), and [the command of 0.4 conflicted with itself](bugs/upsert-of-0.4-conflicted-with-itself.md). **Nobody else had tested those three fixes** (fc49a035 and 8ad008f1).

Two are open: [an erased value behind a trigger that refuses inserts too](bugs/sink-keeps-an-erased-value-if-a-trigger-refuses-inserts-too.md), and [needless conflicts after an upgrade](bugs/first-upsert-after-an-upgrade-conflicts-with-offline-work.md).

It also wrote nine scripts for bugs that the fixes had left:

- [An erased item with no id comes back](bugs/upsert-brings-back-an-erased-item-with-no-id.md), in three cases.
- [A cell that equals its default is not written](bugs/upsert-drops-a-cell-that-equals-its-default.md), in three cases.
- [An item's unchanged row is bad after a move](bugs/unchanged-row-is-bad-once-its-items-former-holder-has-moved.md).
- [A row at an older version replaces an enum value](bugs/row-at-an-older-version-replaces-an-enum-value.md).
- [A webhook is not told of an amendment in a quiet space](bugs/webhook-of-a-quiet-space-is-not-told-of-an-amendment.md).

It noted four costs. [Two subjects that take turns leave a value behind](bugs/upsert-leaves-a-value-when-two-subjects-take-turns.md), and [rows with no ids read their whole collection](bugs/import-of-rows-with-no-ids-reads-the-whole-collection.md). During a rolling upgrade, a plain import of an unchanged file with the new command exits with 1 if somebody has edited a record. An unchanged row whose record a rule freezes may be listed among the rejected edits on each night.

## What held

| What was tried | Result |
|---|---|
| An unrelated erasure, with an added column in the sink's table | The column's value survived |
| A webhook at a node of 0.5, in a cluster with one node of 0.4 | It got `stale` for 12 of 12 spaces. Who led them was not checked, and by the code a leader of 0.4 still says nothing |
| Nine nights with both releases' commands, through a rolling upgrade of three nodes with no faults | It held. The new command stops with a clear error until the last node is upgraded |
| Imports of 0.4 and then an upgrade, a moved record, and a revert | They held |
| Two subjects' bases and an expired record's id through a backup and a restore, and a device's create of that id | They held |
| Six malformed `said` ops | They held |
| 120 new random stories | One failed. A status was replaced with no conflict, which looks like the open bug of enums |

`ShowAlike` takes any revision safely, by reading alone.

## Second readings

- **`TestAnUpsertOfAnArraysItemsLeavesWhatOthersDidToThem`** demanded a conflict, and now demands none, and the user's value. The reader judged that stricter, but from its author's description and the script. **It did not read the diff.**
- **The test of upgrades that changed in b7f20ca8** is sound, and **slightly looser.** It asks what is held after the upgrade, so its killed stage alone would pass an upgrade that held a rejected edit again and dropped its conflict. The other three stages catch that. It was left.
- **The check that changed in dd92522a** is stricter about telling the author. It is **looser** in that `losses.has` excuses every placement in that list, and not just the one. That is the rule for any lost reordering, so it was left.
- **`model/resolve/imported_test.go`** is looser. See [the tests of merging](independent-tests-of-merging.md#second-readings).

The author of the fixes also asked for readings of three things, of which none is recorded. The guide now calls a row bad if it changes an item that somebody has removed from an array. The known issue about `--twins same` was widened to rows that 0.3 or 0.4 imported with empty ignored cells. And two fixes for unchanged rows that were bad hold only while the old space keeps its departed copy. One of the author's tests of erasure was never run on the old binary.

## Leads that nobody followed

- The erasure of a field from the subjects' kept bases was not checked on disk, since the retired version cannot be read.
- The test did not try `said` ops with scoped devices or under a repair, more than eight subjects, overlapping runs under faults, or groups with many spaces.
- The author also suggested two subjects on arrays and plain lists, overlapping runs that move items, and ids that expiry keeps bound, together with moves. No run of those is recorded.
- Seed 1008 of the random upserts, in which a sum's remainder is kept, looks like the checker's mistake.

## Designed, and not done

- `addRows` could read the bases of holders that have left the space.
- A new random law of imports, with 3,000 stories, was planned and not written. About 2,250 stories of the earlier tests' generators ran instead.
- Nothing checks that every row of the guide's table has a test.
- The reconstruction of bases from logged ops was to be deleted, and was kept. [The design](what-a-row-said.md) says why.
