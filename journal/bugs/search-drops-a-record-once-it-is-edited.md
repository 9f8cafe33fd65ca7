# A search with a limit left out records that had been edited

**Found by** an independent test of the clients.

**How it showed.** In the default order, paging through a search found 390 of 400 records.

**Cause.** A search did not read a chunk's ids, although it compared them with the last result to skip rows. So all of a later chunk was skipped.

**Fix.** It reads them whenever it compares by them.

**Test.** [search.test.ts](../../js/client/test/search.test.ts).

**Cost.** None.
