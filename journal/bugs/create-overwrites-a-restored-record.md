# A create silently overwrote a record that a colleague had just restored

**Found by** an independent test of the HTTP API, as a lead.

**How it showed.** A program found no record with an id, because that was deleted. A colleague restored it, and the program's create replaced its values with no conflict.

**Cause.** The cursor had reached those values, although no read at that cursor showed them.

**Fix.** A create of a record that was out of sight at its cursor has seen nothing of it.

**Test.** [stale_saves_test.go](../../internal/edge/api/stale_saves_test.go).

**Cost.** A create with a cursor reads its record and that record's parents, if it exists.
