# One erasure kept a restored cluster closed for minutes

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** A record with 2,000 children had been erased in half a second. A restore repeated 230 of them a minute, and every space gave 503 meanwhile.

**Cause.** Each listed child was erased by itself, in turn, and waited for a search of the whole space.

**Fix.** They are erased in waves of 128, which share their searches. On a busy machine the finder's story then repeated 2,000 in a minute. A sliding window of 128 managed only 577, since each search then covered just the few that had begun since the last. A parent that is refused was already tried again once its children had gone.

**Second fix.** The searches were shared, but each request still waited for a turn of its own to finish the space, and a turn takes several commits even with nothing to do. Now all who are waiting when a turn begins share its result. The whole restore then took 10 s, on a busy machine.

**Test.** `TestCallersShareTheFirstTurnThatBeginsAfterThemAndSucceeds` and `TestChildrenAreErasedAgainSideBySideAndThenTheirParent` in `internal/services/erasure`.

**Cost.** The time still grows with the number of children: each is a request, and writes a note. One request for a whole space would remove that.
