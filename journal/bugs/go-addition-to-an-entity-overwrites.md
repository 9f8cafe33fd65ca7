# The Go client's first addition to an entity's sum overwrites a colleague's

**How it showed.** In the promise check's run of restores, with seed 8610, once that had devices with the Go client. A customer's points were 35 where their additions came to 40. It needs no restore and no fault.
A customer exists only because an order names her. One device adds 5 to her points, and a Go client that has not seen this adds 6. The sum is 6, with a conflict, and not 11. The SDK's write merges.

**Cause.** The write is a create of the entity's record and then an update. `overlay.ground` gives an update a base only if the record existed before the edit, so this one has none.

**Fix.** A record that an earlier op of the edit creates counts as existing, so the update has a base. The SDK did not have the mistake.

**Test.** `TestTheFirstAdditionToAnEntitysSumHasABase` in `client/restore_test.go`.

**Cost.** None.

**Review.** A second reader tried two additions in one first write, a sum whose default is not 0, an entity that the same edit first names, and additions to a new job in the edit that creates it, one of them to a sum that starts from another field. Each had the right base.
