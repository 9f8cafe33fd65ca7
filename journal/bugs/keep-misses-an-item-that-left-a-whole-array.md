# A keep doubled an item that had moved out of an array which was saved over HTTP

**Found by** the author of the HTTP write path, who listed it as open.

**How it showed.** A colleague moved a part to another job. A program then changed it in the whole array, with a base. To keep that change added a second part, and left the first as it was.

**Cause.** A base has no hidden ids, and was matched only with the items that the record still has.

**Fix.** It takes the ids of the array at its cursor, or else those of equal items that have moved out.

**Test.** [hidden_values_test.go](../../internal/edge/api/hidden_values_test.go).

**Cost.** A write with a stale base reads the record's last 128 ops.
