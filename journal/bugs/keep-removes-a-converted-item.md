# With three versions, `keep` removes an item with no key, or changes nothing

**How it showed.** In a review of [the fixes to `keep`](keep-removes-an-item-with-no-key.md), whose random test was given a third version. There were three faults, and nobody was told of any.

1. A version converted the items, which had no key. An old app and a new one changed one quantity, and a third app's addition arrived between them. `keep("lost")` removed the line.
2. A version added a field to the items, and moved the contested line after the conflict. `keep("lost")` dismissed the conflict, and changed nothing.
3. With two versions, the server had put a changed line with no key beside a similar one. One of them was removed and the other changed, and `keep("won")` made two again.

**Cause.** In the first, the merge had given the loser's line the id that the winner knew it by, but `keep` read it under its earlier id. So the loser seemed to have removed it.
In the second, the notes of the later version's writes name items by their ids, and the search looked only for the key. In the third, the line that was left had taken the other's id, and so was not compared.

**Fix.** The sides are no longer read over an id that the merge has given up. The search accepts either name. Both are in Go too. In the third case every line of the array is compared, and `keep` refuses if one is alike.

**Test.** In `js/client/test/items.test.ts`, the tests that end with "if a later version converts the items" and "has added a field has moved the item". The third is seed 10819 of `js/client/test/keeping.test.ts`.

**Cost.** To read a conflict whose winner has ids takes one more fold of its context. The limit on the size of the SDK's core rises to 146,000 bytes.

**Review.** The three tests fail with the fix undone. The random test of `keep` was run with clerks on three versions, of which the last converts the quantity or adds a field, and with lines that have a key, a number or neither.
All 600 new histories passed. They include the comparison of Go's sides with the SDK's at version 1. A conversion before the extraction was not tried.
