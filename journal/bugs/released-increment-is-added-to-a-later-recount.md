# A released increment was added to a colleague's later recount

**Found by** an independent test of the core, by a model. Release 0.4 has it too.

**How it showed.** A broken rule held Ana's addition of 35 to a stock of 10. Bo then recounted it as 9. The release made it 44, with no conflict. Without the hold it is 9, and she has a conflict.

**Cause.** An addition makes every claim on a sum a share, and nothing gives way to a share. The replay in turn had the right result. But a held edit takes that only if it brings no new conflict, since its colleagues may merely have raced it.

**Fix.** If a later write has recounted or cleared the sum, the replay stands, with its conflicts.

**Test.** `TestAReleasedAdditionGivesWayToALaterRecount` in `model/resolve`.

**Cost.** None.

**Review.** An independent test, by a model, released an increment and a typed figure after a recount, a clearing and an HTTP write with no base, with and without further increments, on a real node. Each kept the later figure and its increments, and had a conflict.
