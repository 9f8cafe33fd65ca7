# A nested `set` wiped the rest of an object in a row

**Found by** an independent test of the HTTP API.

**How it showed.** `{place: {room: "Boiler room"}}` cleared the floor and the access notes, if the collection had been extracted from an array. The spelling `place.room` was refused.

**Cause.** A row's top-level members were assigned whole, where a record's are descended into.

**Fix.** A row's `set` and `base` are cut into paths, as a record's are. A parent or a position of the wrong type is now `invalid`, where it was ignored.

**Test.** [`TestARowOfAnArrayIsWrittenAsARecordIs`](../../internal/edge/api/item_saves_test.go).

**Cost.** A program that cleared a field of such an object by leaving it out must now set it to null.
