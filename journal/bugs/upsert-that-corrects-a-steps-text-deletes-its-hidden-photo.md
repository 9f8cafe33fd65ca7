# An upsert that corrected an item's text deleted its hidden photo

**Found by** an independent test of the fix that names each item by its id, which caused it.

**How it showed.** A file of an old version changed one letter of a step with no id. The step was made again without its photo, and nobody was told. A cable that replaced a hose also took its photo, since only those two had the unit "m".

**Cause.** A doubtful item made its row bad only if the importing version showed other values in it. And any text that two items alone shared made them one.

**Fix.** The item's history says whether any version has written something else to it. It is read at the newest version too, since it lacks the lists that its version does not have. A shared text counts only in a field that tells the items apart as well as those that changed.

**Test.** `TestAnUpsertDoesNotGuessAtAnItemThatSomebodyHasWorkedOn` in `internal/ops/cli/import_upsert_test.go`.

**Cost.** Release 0.2 guessed that such an item was the same. Its row is now bad until the item has an id, or is left out of one import.
