# A deleted entity comes back when it expires

**How it showed.** A customer that is made from its orders was deleted, and no longer read. Once the retention had passed and the space had had 1,000 later deletes, it read again, on the server and on a device, without its note. Nobody had written to it or to its order. In the same run, the expiry of a union's record `a` gave that id to `a@calls`, as [an erasure does](union-id-passes-to-namesake.md).

**Cause.** An entity shows wherever a record refers to it and nothing is stored for it, so its deleted record was all that hid it. Expiry dropped that record. It would also have dropped the values of an entity that a later order had brought back. Likewise, the oldest record with an id keeps that id in a union only while it is stored.

**Fix.** A deleted entity does not expire, and neither does a record of a union that has a namesake in another source when it falls due. An empty deleted record in its place would not do: its delete would be newer than every reference, and it would be younger than its namesake. To expire only the entities to which nothing refers would take a pass over the space for each, while the shard waits.

**Test.** `TestAnExpiryChangesNothingThatACompositeShows` in `internal/shard/space`.

**Cost.** Those records keep their values and their room, on the server and on devices, until they are erased.

**Review.** The test fails without the fix. We tried a union whose records expire with their parents, and [the id still passed on](expired-parent-passes-on-an-id.md).
