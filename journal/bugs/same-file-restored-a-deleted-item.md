# The same file restored an item that a technician had deleted

**Found by** an independent test of imports and sinks, by a model.

**How it showed.** The source gave her deleted visit to another job. That night changed nothing that showed, and the next brought it back.

**Cause.** The first row deleted the item again, so the base said that an import had dropped it. The second row took its new parent for no change.

**Fix.** A displaced item's base names its parent, so the new one is a change and the row is bad. A delete is repeated only once the whole source has been read, and only if no row lists the item.

**Test.** `TestADeletedItemThatChangesRowsMakesItsRowBadEachTime` in internal/ops/cli.

**Cost.** Such rows wait until the end, like any that drop an item.
