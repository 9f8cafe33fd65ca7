# The stream of changes said that an HTTP edit was made in the year 1

**How it showed.** A line of `changes` had `"deviceTime":"0001-01-01T00:00:00Z"` for an edit that no device had made.

**Cause.** The quicker JSON encoder, which writes records, ignores `omitzero`.

**Fix.** A change is written by the standard encoder, as the other answers with such times are.

**Test.** `TestAChangeThatNoDeviceMadeHasNoDeviceTime` in `internal/edge/api/changes_test.go`.

**Cost.** Encoding a change is somewhat slower. We did not measure it.

**Review.** With the quicker encoder put back, the test fails. We tried nothing more.
