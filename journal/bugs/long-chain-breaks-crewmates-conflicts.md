# A deep tree of folders made a crewmate's list of conflicts throw

**How it showed.** Folders referred to their parents with `on_delete: cascade`. After a chain of 8,000 and a delete of its top, `db.conflicts` threw a RangeError.

**Cause.** The search for work that a delete had hidden called itself for each level.

**Fix.** It keeps a list of the records that it has yet to visit, in TypeScript and in Go.

**Test.** "a delete is searched for hidden work to any depth" in `js/client/test/chains.test.ts`.

**Cost.** None.

**Review.** With the recursive search put back, the test gets a RangeError. The original case passes. The search in Go was only read.
