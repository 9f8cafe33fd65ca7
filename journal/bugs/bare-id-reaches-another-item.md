# An update or a delete by id reached another record's item

**How it showed.** Old apps number the lines of each job. A new app knew a line as "1". An old app added a line "1" to an older job, and the new app's `delete("1")` deleted that one.

**Cause.** Of two items with one id, that of the older record kept it, although it may have been added later.

**Fix.** Nothing says which item had the id first, so neither keeps it: they are `1@a` and `1@b`. An edit by the bare id is refused as `record_missing`. A form, or an op that names the parent, still finds its item.

**Test.** `TestABareIDNeverReachesAnotherRecordsItem` in `model/lens/lower_test.go`, its twin in `js/client/test/arrays.test.ts`, and "a newcomer has the id of a row" in `spec/vectors/lenses/items.yaml`.

**Cost.** An item's row gains a suffix when a second item takes its id, and loses it when it is the only one again.

**Review.** The test fails without the fix. On a node with real devices, a delete over HTTP by the bare id was refused, and so was an update by a suffix that had gone. An offline device's change reached the item that it had seen. A third item whose own id was `1@a` stayed apart, and the device and the node listed the same ids.
An item that is moved while it has a suffix keeps that in its id, and [a late edit then reached its namesake](third-move-doubles-item.md), which is fixed. An offline move into a record which has meanwhile gained an item with the same id replaces that item, as a conflict that holds it.
