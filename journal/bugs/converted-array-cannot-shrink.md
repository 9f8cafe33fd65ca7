# A record that a converted array has filled cannot be emptied

**How it showed.** An array whose items are converted keeps a copy for each change of version: 200 writes by two versions left 109 cells. Only the record's quota bounds that. At the quota only a write that clears a field is applied, and to clear the array drops none of the copies.

**Cause.** Each write reads what the other version last wrote, and pruning takes every output of a lens to depend on all of its inputs. An amendment needs the copies to repair the items that an author left alone.

**Fix.** To make such a write plain was not enough: 42 of 42 cells stayed, since the memories still depended on them. So the write itself now drops every cell that it overwrites, and the memories start again from null.
It does so only if it merges with nothing, and no lens joins the array to another field. The specification's section 8.8 has the rule.

**Test.** `TestClearingAConvertedArrayDropsItsCopies` in `model/lens/items_test.go`, and "to empty a converted array drops the cells before it" in `spec/vectors/lenses/items.yaml`. The laws check that no version reads anything else for it.

**Cost.** An item that is added again to an array that was emptied never regains what only another version had of it. The copies still grow until somebody empties the array.

**Review.** The test fails without the fix. On a node, one version emptied a converted array while the same or another changed an item offline, in five combinations of versions and order. Each gave one conflict, and the late device read what the node did. An old app that empties the array and at once puts its item back does lose the item's hidden field, with no conflict, which is the cost above.
