# To keep a side ignored an item that is empty, zero, false or null

**How it showed.** `make test-long` failed at `4ff934d9`, in the round "from edit 18000" (seed 1, items 93, step 128). An old app's array of texts had lost a conflict. Go showed the lost side with all its items, and TypeScript left out the one that was `""`.
Go was right: section 7.1 of the specification puts back an item that only the other side lacks, whatever it holds. `keep("lost")` works out its write in the same way, so it settled the conflict without bringing that item back.

**Cause.** An extracted array may hold plain values. The SDK asked whether a side has an item by testing whether that is truthy, so it took `""`, `0`, `false` and `null` for no item. It did so in the comparison of the sides, and in the search for an item that has moved.
Go had the same mistake for `null` alone, which an array of `json` may hold. The random histories have no such array, nor one of numbers or booleans.

**Fix.** In TypeScript only `undefined` means no item. In Go an `itemSet` holds a null item as a value of its own.

**Test.** The vectors "a conflict over a plain item that is empty" in `spec/vectors/lenses/items.yaml`, and "plain items" in `js/client/test/keeping.test.ts`, which keeps the side on a device.
We also ran 600 random histories whose arrays were mostly of `json`, integers or booleans. The former TypeScript disagreed with the mended Go on 85, and now does on none.

**Cost.** None. Nothing that is stored or sent has changed.

**Review.** On devices, we kept either side from an old and from a new app, in six races: a removal against a change in both orders, two changes, a removal of the empty item, an array that has it twice, and an item that then moves to another record.
Each was run with `0`, `""`, `false` and `null`, and ended just as it does with `7`, in all 24 combinations. The change to Go was only read.
