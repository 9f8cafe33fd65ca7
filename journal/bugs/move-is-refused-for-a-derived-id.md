# A move is refused because two items have one id that no app chose

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** The second audit's probe "every copy agrees after random edits and moves, seed 1" fails at `4e60632f`, each time: a move answers 409 `id_taken`. The probe picks among each collection's deleted records, so
[the fix to that list](deleted-lists-live-records.md) changed its random choices. With the list empty for those collections, as it was, the probe passes. Nothing is lost, and the move changes nothing.

**Cause.** An item that an old app adds has an id made from its record and its key, and keeps that id if a new app gives it to another record. If the first record is given that key again, the second item has the same id.
Within a space one of them gains a suffix. But if the first item has gone to another space meanwhile, the second keeps the plain id, and its record [may not move there](../../docs/reference/moves.md#ids-that-clash).

**Fix.** None yet, and none has been built: this was found in the last runs. The second item would need an id of its own from the start, or the move would have to rename it. Until then, make that item anew, with an id, before the move.
The probe is unchanged, so `make audit-second` fails.

**Test.** `TestAJobMovesThoughItsPhotoHasTheKeyAndFirstJobOfOneThere` in `internal/edge/api/known_test.go` is expected to fail.

**Cost.** None.
