# A removal with a true base was a conflict, although nothing had raced

**Found by** an independent test of the back office.

**How it showed.** A program removed a tag from a list, with the whole record as its `base` and no `seen`.

**Cause.** A delete's base could only add doubts. With no cursor, all of its colleagues' work counted as unseen.

**Fix.** If the base has every value and child that the delete hides, and none is hidden from its version, the delete gets the present cursor. Otherwise it is judged as before.

**Test.** [`TestARemovalHasSeenWhatItsBaseShowsAndNoMore`](../../internal/edge/api/deleted_saves_test.go).

**Cost.** None.
