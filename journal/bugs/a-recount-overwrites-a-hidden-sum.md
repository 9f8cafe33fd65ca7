# A recount overwrites a hidden sum with no conflict

**Who found it.** An independent test of the fixes to merging, by a model. Release 0.4 has it too.

**How it showed.** The rules hid a sum of 900 from Ana. Offline, she recounted it to 5, and then got a token that may see it. Her recount replaced the 900, and nobody was told.

**The cause.** A cursor covers no hidden field, but the server can tell that a field was hidden only from a write's base, which is then empty. A recount has no base.

**The fix.** Both clients give a write with no base the zero cursor for its slot, if the record's copy has no cell that it would replace. That is true whether the field was hidden or had never been written, so the client need not know which. It also covers the delete of a part. Pending writes do not count, or an increment before the recount would hide the gap.
The finder had proposed to assume that the sum was hidden, which would give every supervisor's recount a conflict, or else a new flag behind a gate. Neither is needed, since every server from release 0.2 on obeys such an exception.

**The tests** are `TestARecountOfAHiddenSumIsAConflict` and `js/client/test/hidden-sums.test.ts`.

**The cost** is a few bytes in such an op. A hidden null that somebody wrote is a conflict too. A client of 0.4 still has the bug, since its op does not say what was on show.

**Review.** A model that had not written the fix recounted empty sums on real nodes: with and without a default, before an increment and a typed figure, across a restore, and under a node of 0.4. None had a needless conflict. It did not try moves, or the deletes of parts.

[A script](../../lab/open/scopes/sdk-of-04-recounts-a-hidden-sum-untold.mjs) shows the bug with the SDK of 0.4, where it stays.
