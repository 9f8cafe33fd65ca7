# After three racing writes to an item, the first writer is shown the second's value as her own

**How it showed.** Ana, Bo and Cy each set one value of an extracted array's item while offline, and synced in that order. Ana had the right conflict with Bo. She also had one with Cy, in which her side had Bo's value, and `keep("lost")` there wrote his.
Cy had what looked like one conflict twice. With a plain field, Ana has only the first.

**Cause.** Bo's cell includes Ana's write, since the two had merged, so she was among those whom Cy overwrote. [Her note](loser-of-an-item-is-not-told.md) still said that the value was hers, because only a write that had seen a note could end it.

**Fix.** A write that overwrites a noted value unseen, with another value, ends that part of the note too. Its author has then been told. If Bo writes the same as Ana, both are told of Cy's write. The specification, Go, TypeScript and the reference agree.
Where the notes cannot account for every unseen change, as with items that have no key, each writer whom the cell includes is still named. A first version ended notes there too, and the reference found a loser who was not told, since two items had one key.

**Test.** `TestAnAuthorWhoHasLostAValueIsNotNamedAgain` in `model/lens/authors_test.go`, for each mixture of versions, and "after three racing writes to an item, the first writer is shown only her own value as lost" in `js/client/test/items.test.ts`.
The reference [no longer demands the second conflict](../test-changes.md#an-author-who-has-lost-a-value-need-not-be-told-again).

**Cost.** Nodes and devices must upgrade together. The SDK's size guard [is raised](../test-changes.md#the-core-may-take-145000-bytes).

**Review.** The reference now states this rule itself, and [holds the fix to it in both directions](../test-changes.md#an-author-who-has-lost-a-value-need-not-be-told-again). It agreed on 1,000 races of 50 edits for the items of one array, and on 500 in which writers often choose equal values. We read the TypeScript beside the Go, but played no new history in it.
