# An item of a held save outlived its writer's later save

**Found by** an independent test of the HTTP API.

**How it showed.** A save with [gas, safe] was held, and a later one with [gas] was applied. Once the rule was mended, the list had both tags.

**Cause.** A later save put back only values of records that it named, and the held item's record did not exist.

**Fix.** The later save withdraws the entry, which adds a delete to the held edit. It also restores an entry that the held edit would delete, and puts back the entries' fields.

**Test.** [unapplied_saves_test.go](../../internal/edge/api/unapplied_saves_test.go).

**Cost.** Edits that are held in a space which the record has left are not amended.
