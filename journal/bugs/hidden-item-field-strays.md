# A field that an old app cannot see moved to another item, or was lost

**How it showed.** Version 2 added `tested` to the items of an array that had no key. After two edits by an old app, `tested` was on a part that nobody had tested, or had gone, or had come back on a new part.

**Cause.** Items were paired greedily in their own order. They were also paired with the array as a new app had last written it, however many writes had come between.

**Fix.** The best matches are paired first. Once another version has written an array, a write to it is *tracked*: its cell keeps its base, and the fold pairs it with the array as it stood just before. Consecutive tracked cells become one if that pairs every item in the same way.

**Test.** "items with no key", "an old app writes an array several times" and "a writer that gives no bases" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript; `TestChangesToDifferentItemsAllStay` in `model/lens/items_test.go`.

**Cost.** A cell can have a new rule number, which servers and devices must both know. Such an array keeps a few more cells, and applying a write to it pairs its items three times.

**Review.** Random histories with nested arrays, a map, a rollback and a fork, and a run of 80 writes by an old app, found that fields still strayed [inside other values](nested-item-field-strays.md) and [after 32 cells](tracked-cells-limit.md). A new item also [changed its id](new-item-changes-its-id.md), and [a guess was silent](guessed-item-is-silent.md). Each has its own fix.
