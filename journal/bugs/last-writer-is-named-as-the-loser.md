# The last writer is named as the loser of an item that came along, in an array that merges or has a long history

**How it showed.** It is what [the fix for a bystander](carried-item-tells-a-bystander.md) left. Ana changes a part that only her rejected edit had added, and Bo is told because he last wrote the array.
The review of that fix found two more cases, both for an old app whose array a newer version shows as a list. Bo was told if his write had reached her device under her pending edit, although he had lost nothing.
And he was not told if he had added and removed the part while her first edit was pending.

**Cause.** In an array that merges, her edit had no way to say that a pending one had hidden his removal, so the last writer was always told. A chained conflict is worked out when it is read, where the rule was missing.
For an old app, the clients compared whole arrays, and only with the base of the first pending edit.

**Fix.** Both clients mark a write as disputed if it changes an item which they have had from the server, and which a covered write has removed. So the author can be the loser in every other case.
That no longer depends on a field's rule, and a chained conflict follows it too. For an old app the clients go by the items, as the list has them.

**Test.** `TestOnlyItsAuthorIsToldOfAnItemThatComesAlong` and `TestOnlyItsAuthorIsToldOfAnItemThatComesAlongAfterALongHistory` in `model/lens/rebase_test.go`, `TestAnItemThatComesAlongTellsOnlyAColleagueWhoHadRemovedIt` in `client/covered_test.go`,
and "an item that comes along into an array that merges …" and version 1 of "so it does if the colleague has both added and removed the item …" in `js/client/test/covered.test.ts`.

**Cost.** Such a colleague is told even if her first edit is applied. If an old app's items have neither an id nor a key, a colleague whose write was covered may still be told needlessly.

**Review.** The Go client's test fails in six stories without the mark. The reference now demands this conflict and allows only the loser that the specification names. It agrees with the server on the vectors, on random histories and on 100 races for one record.
By reading, an edit that an earlier release has queued lacks the mark, so in an array that merges only its author is told.
