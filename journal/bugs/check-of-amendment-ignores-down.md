# `migrate check --amend` never tried `down` on real values

**How it showed.** An amendment's `down` failed on all 200 records that the new version had written. The check reported no
failure.

**Cause.** It sent only the older side of a lens, and skipped a record where that was null, which is what a failed `down` leaves.

**Fix.** A record that was written on the newer side is also sent down, and a failure in either direction counts.

**Test.** `TestAnAmendmentIsTriedOnWhatTheNewVersionWrote` in `internal/edge/api/lifecycle_test.go`.

**Cost.** None.

**Review.** Without the way down, the test fails. Records that a later version had written through a split were sent down too, and their failures refused the amendment.
