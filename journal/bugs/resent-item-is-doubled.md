# An item is there twice after a restore, if one version added it and another changed it

**How it showed.** In the promise check's run of restores, with seed 8125, two arrays ended with two items of one key, and no conflict. A version that shows the array as a list had added the item, and a restore had lost that.
An old app's pending change to the item then brought it along. When the addition was sent again, it added a second item.

**Cause.** Not known for certain, since this was found from outside. The log shows that the new app gave the item an id that does not come from its key, while the item that the old app brings along gets the id of its key.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/resent-item-is-doubled.test.js`, which is expected to fail.

**Cost.** None.
