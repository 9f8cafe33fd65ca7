# A late change to a removed item went to a similar one, and nobody was told

**How it showed.** A version converted the items of an array and extracted it with no key. An old app removed a part, and later added one that differed in one field of five. A new app's unseen change to the first was made to the second, with no conflict.
It had been a conflict until [the fix for a doubled item](amend-doubles-item-without-a-key.md), whose review found it. No amendment was needed.

**Cause.** That fix gives an item the id of one that seems to have gone, if they are much alike. The cells cannot tell an amended item from a similar new one.

**Fix.** A write clashes if it would have clashed with the ids as they were. The change still goes to the similar item, but it is a conflict with both sides. Go, TypeScript and the reference agree.

**Test.** "an old app has removed a converted item that has no key, and then added one much like it" in `spec/vectors/lenses/items.yaml`.

**Cost.** After an amendment, a race over such an item may show a conflict although it has merged. The guess is still silent if no new app has written the array, or if one write both removed and added, since that looks just like a correction.

**Review.** Its vector fails without the fix. On a real node we played 72 cases: either app removed the part and either added a similar one, a new app wrote the array before, between or after, and a late edit changed, moved or removed the first.
A new app's late change and either app's late removal were told or spared the similar part, and the server and an old app's device agreed. A late move [took the similar part in silence](late-move-takes-a-similar-item.md), which is fixed.
[An old app's late change](old-change-goes-to-a-similar-item.md) still goes to the similar part in silence, which is open.
