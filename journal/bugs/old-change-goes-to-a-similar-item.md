# An old app's late change to a removed item goes to a similar one, and nobody is told

**How it showed.** A version converted the items of an array and extracted it with no key. A new app removed a part, and created another that differed in one field of five. An old app's unseen change to the first was made to the second, with no conflict.
A review of [the same fault in a new app's change](late-change-goes-to-a-similar-item.md) found it.

**Cause.** An old app's write has no ids. The lens gives each item of its base the id of the present item with which it shares most, so a replaced item looks just like a corrected one.

**Fix.** None yet, and none has been tried. The write would have to be paired with the array as its author had seen it, and the cells no longer have that. To call every such pair a doubt would make a conflict of each ordinary merge of two changes to one item. A `key` avoids it.

**Test.** `TestAnOldAppsLateChangeToARemovedItemSparesASimilarOne` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
