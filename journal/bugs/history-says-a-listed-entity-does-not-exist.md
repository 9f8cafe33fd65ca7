# The history of a listed entity answered 404

**Found by** an independent test of the HTTP API.

**How it showed.** An entity that only references implied could be read, but its history said that it did not exist.

**Cause.** A history needed a stored record.

**Fix.** It is empty.

**Test.** `TestAnEntityThatNobodyHasWrittenHasAnEmptyHistory` in `internal/edge/api`, which failed without the fix.

**Cost.** None.
