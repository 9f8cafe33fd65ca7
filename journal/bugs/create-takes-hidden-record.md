# To create a record destroys one of another collection that has the same id

**How it showed.** A table had been [split into `alarms` and `tags`](../../docs/cookbook.md#a-table-of-keys-and-values-becomes-typed-collections). An app that knows only those two created an alarm, and then a tag with the same id. Both were applied, and the alarm was gone, with no conflict. A `delete` of that id in `tags`, over HTTP, also deletes the alarm. Likewise an old app's create overwrote a record that a filter `for: older` hides from it, and the old app could not read what it had created.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/create-takes-hidden-record.test.js`, which is expected to fail.

**Cost.** None.
