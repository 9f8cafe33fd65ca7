# In a map or a nested array, a new item took a removed one's hidden field

**How it showed.** Version 2 added `tested` to the taps of each room. An old app removed a tested tap, and later added another of its kind, which read as tested. A tap whose fields it corrected one by one lost `tested`.

**Cause.** Two tracked cells become one if that pairs every item in the same way. That was checked only for the outermost array, and not at all for a map.

**Fix.** It is checked at every depth, and for the entries of maps.

**Test.** "an old app writes an array several times, inside another value" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript; `TestNestedItemsKeepTheirFieldsOrAreInDoubt` in `model/lens/items_test.go`.

**Cost.** Such a field keeps a few more cells.

**Review.** Its test fails when the fix is taken out of the Go code. The code was read, and no other case was run.
