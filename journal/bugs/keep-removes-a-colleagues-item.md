# To settle a conflict over one item removes others

**How it showed.** In random runs that called `keep` on conflicts over an extracted array. Two old apps changed one line's quantity, while a new app added two lines. `keep("won")` then removed one of those lines, and nobody was told.
`keep("lost")` can do so too. In one run it put the whole array back as its loser had written it, which removed two lines and undid four changes by others.

**Cause.** `keep` compared whole arrays. It wrote the winner's base over the record to see what each side would give, which dropped the items that the base lacked, and they came back under other ids. So they seemed to have been fought over.
And if the winner had no base, every difference between the two sides counted, even an item that a third person had added or removed. A server's removal of a moved item is such a write.

**Fix.** For an extracted array, `keep` and each side's `set` now compare the sides item by item, by the ids of their rows (lenses.md, section 7.1). Only an item that both have changed is written, and in it only the fields that clashed.
A winner with no base gets one in its conflicts, which tells the items that it has changed. A small base now goes to all of a write's conflicts, and not only the last two. Go has the same rule, for the `set` that HTTP and the console show.

**Test.** In `js/client/test/items.test.ts`, the tests "to keep the side that …", and the random "to keep a side changes only lines that two people wrote".
In 560 longer random histories, with 847 calls of `keep`, no item was copied and no bystander's item changed. Items with no key [could still be copied](moved-item-is-not-recognised.md), until a later fix.

**Cost.** A conflict may hold up to 256 bytes more. An overwrite of an extracted array with no base reads that array once more. To keep the side that lost to such an overwrite now leaves the items that the winner added.
With the two other fixes to moved items, the SDK's core grows by about 3 KB.

**Review.** A second reader tried 48 cases on a real node: items with a key, with chosen ids and with neither, a winner of either version, both sides kept, and a colleague who meanwhile changed another field or item, removed and added items, or reversed them.
No bystander's item changed. But in four cases [the contested item itself was removed](keep-removes-an-item-with-no-key.md), which this fix has caused. The Go side was not tried.
