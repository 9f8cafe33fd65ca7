# An item that three people move can end in two records

**How it showed.** In the promise check's run of clashes, with seed 8143 on one node and no faults, episode 154 ended with one item of an extracted array in two records. A device heard of a colleague's move while its own move
was pending, showed the item twice, and moved its own copy on. The item was then in one record, until a third device's late move from the first record added another. Conflicts are listed.

The same fault was worse where old apps number their items. Line `p` of job a was moved to job b, which had a line `p` of its own. A late change to the first then overwrote the second, and nobody was told.

**Cause.** Two rows with one id [each gain a suffix](bare-id-reaches-another-item.md), and a move keeps that. The shard noted only the id with which the item had left, and looked for that in the other record.

**Fix.** A departure also says under which id the item arrived. A late edit follows it through each such change.

**Test.** `TestALateEditFollowsAnItemThatItsMoveHasRenamed` and `TestAnOldAppsLateEditSparesTheNamesakeOfARenamedItem` in `internal/shard/space/items_test.go`.

**Cost.** A departure has one more field.

**Review.** Both tests fail without the fix. In 4,000 random histories of two items with one id, and some rejected moves, 40 ended wrongly with no conflict. One cause [lost an item](move-replaces-a-namesake.md), and is fixed, as are [a second](unchanged-save-repeats-a-rejected-move.md) and [a third](late-change-goes-to-a-namesake.md).
[One history is still wrong](move-after-two-rejected-moves.md). Thirty others differ from the plain outcome but list a conflict, and we did not look into those.
