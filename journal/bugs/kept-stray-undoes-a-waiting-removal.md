# A kept change brought back an item that a colleague had removed, and she was not told

**How it showed.** `make ordinary SAVES=4000` had two silent losses. A restore loses an item that was added over HTTP. Cy's change to it and Di's removal of it both return as strays. Cy keeps hers, which adds the item.

**The cause.** The item is added under a new id, and Di's removal went on waiting under the old one, which could never arrive. If she had kept her removal, she had no conflict left either.

| Option | |
|---|---|
| Leave the item, and give the remover a new conflict | Not built. The order of two keeps would decide whether the item stays |
| Land every stray of the old id | Not built. The other changes have open conflicts, which can still be kept |
| **Land the colleagues' removals** | Chosen. It is what any arrival of the item does |

The item is then removed at once, and the keeper has a conflict with the remover. To keep that brings it back, as it would have with no restore. The keeper's own removal does not land, since she has just chosen.
A step that is replayed lands nothing if its logged cell has the item, so what release 0.3 has decided stands.

**The test** is in [`landing_test.go`](../../model/resolve/array/landing_test.go). The judge of arrays has the same rule. On 3,000 histories the old and the new resolver each fail one seed, the same, for a needless conflict. But their counts are equal too, so those histories do not reach this rule. The run that showed the bug now has no silent loss.
