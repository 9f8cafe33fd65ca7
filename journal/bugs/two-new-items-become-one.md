# Two items that two apps added at once became one

**How it showed.** Two old apps each added a part with no serial number, which was the key. The result was one part, a blend of the two. With no key, two equal washers became one.

**Cause.** An old app's item gets its id from its key or its content. All items with no value for the key had the same id, and the merge took equal ids for one item.

**Fix.** An item with no value for its key is known by its content, and such an id is marked as a guess. If both sides add one guessed id, the merge keeps both items.

**Test.** "two apps each add an item" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript.

**Cost.** Guessed ids start with `~_`.

**Review.** Three old apps and a new one each added two equal items with no key, offline, to an array that had one already. Both versions read all nine, with no conflict. The vector fails without the fix.
