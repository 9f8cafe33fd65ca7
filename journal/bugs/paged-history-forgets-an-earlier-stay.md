# A history in pages said less than a whole one about a record that had left and come back

**How it showed.** A job moved away and back, and then took over an older photo. Its history reached back to the photo's creation, and so showed the
job's first stay. The departure listed one write under `overwritten`, or none if a page began there. It had removed two.

**Cause.** To find what a record was at the start of a page, the read replayed it from its latest arrival.

**Fix.** If the page starts before the record left, it is replayed from the start of the log.

**Test.** `TestAPagedHistorySaysWhatAnEarlierDepartureOverwrote` in `internal/edge/api/move_test.go`.

**Cost.** None.

**Review.** The test fails if a record's earlier stay is not replayed. Nothing else was tried.
