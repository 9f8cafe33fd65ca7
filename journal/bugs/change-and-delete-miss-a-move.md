# An HTTP edit that changes an item and deletes it misses a move in silence

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** An office reads an item, and a colleague moves it. In one edit, the office changes the item and then deletes it, with its true base. The item goes with no conflict. [A delete alone gives one](http-removal-misses-a-move.md).

**Cause.** Only an edit's first op on an item is compared with where the item was read, since a later one may follow the edit's own move.

**Fix.** None yet. A version was built that marks the delete as disputed unless the edit has itself moved the item. There was still no conflict with the colleague, probably because the delete then overwrites only the edit's own change.

**Test.** `TestADeleteThatMissesAMoveIsAConflictThoughItsEditHasChangedTheItem` in `internal/edge/api/known_test.go`, which is expected to fail.

**Cost.** None.
