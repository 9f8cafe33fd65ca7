# A deleted entity comes back when it expires

**How it showed.** A customer that is made from its orders was deleted, and no longer read. Once the retention had passed and the space had had 1,000 later deletes, it read again, on the server and on a device, without its note. Nobody had written to it or to its order. In the same run, the expiry of a union's record `a` gave that id to `a@calls`, as [an erasure does](union-id-passes-to-namesake.md).

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/deleted-entity-returns-on-expiry.test.js`, which is expected to fail.

**Cost.** None.
