# A full record refused the delete of one of its rows

**Found by** an independent test of the HTTP API.

**How it showed.** A record was full, and the reason said to delete some items. The delete of a row of an extracted array was rejected for the same reason. So was that of a part with a default.

**Cause.** The quota looks at the op, which writes a shorter array or a default.

**Fix.** A write that only removes items, or that puts back a default, does not count as adding.

**Test.** [item_saves_test.go](../../internal/edge/api/item_saves_test.go).

**Cost.** None while no quota is near.
