# A full device sent nothing after its upgrade from release 0.3

**Found by** an independent test of the SDK, by a model.

**How it showed.** With less than about 40 KB free, a tablet that had 40 unsent edits stayed `offline`.

**Cause.** Any transaction that put a row raised the store's format, even if the row was as it had been. So to sign in as the same user needed a commit, for
which there was no room.

**Fix.** The format is raised only with writes that change something, and `open` tries once in a commit that may fail.

**Test.** "a full store of format 5 connects" in `js/client/test/format.test.ts`.

**Cost.** None.

**Review.** An independent test, by a model, ran the test in four copies at once, and it hung in each. It waited on `db.subscribe`, which does not fire for records. It now polls for the record, and passed 8 of 8 such runs.
