# An item that an old app removed and put back lost its photo

**Found by** an independent test of merging.

**How it showed.** An app deleted a row of an extracted array and created it again, or saved a JSON copy of the earlier array. The item returned without a newer version's photo.

**Cause.** A removed item was known only by the identity of the object that the SDK had given out.

**Fix.** A row that its deleter creates again with the same id and values is put back, in both clients and over HTTP. So are the items of an earlier array that the SDK's app saves again. It must be the app's own removal, since an item that vanished with a rejected edit has nothing to return to.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js) and [hidden_values_test.go](../../internal/edge/api/hidden_values_test.go).

**Cost.** A device remembers this only until it is closed, and the server for a record's last 128 ops.
