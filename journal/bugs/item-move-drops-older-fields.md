# Moving an item dropped a field that only older apps have

**How it showed.** Version 2 removed `note` from the items of an array, and made them a collection. It moved a part to another job, and old apps no longer had its note.

**Cause.** The check that [refuses such a move](item-move-drops-hidden-fields.md) looked only at later versions.

**Fix.** It looks at every version that is neither withdrawn nor retired.

**Test.** `TestAnItemDoesNotMoveWhileAnOlderAppHasMoreOfIt` in `model/lens/lower_test.go`, and its twin in `js/client/test/arrays.test.ts`.

**Cost.** Until the older version is retired, only an app that shows the value can move such an item.

**Review.** Its test fails when the Go code's check of what a move would lose is taken out. The code was read, and no other case was run.
