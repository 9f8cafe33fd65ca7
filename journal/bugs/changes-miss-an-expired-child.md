# A follower that lagged kept the children of a deleted record for good

**How it showed.** A job was deleted, and later expired with its visits. A follower at a version where visits are a collection then read those
changes, and kept the visits.

**Cause.** A `delete` names the children that it hides by looking at the space as it is now, and an expiry named nothing.

**Fix.** The expiry of a record that can be hidden with a parent names it in `stale`.

**Test.** `TestAChildThatExpiresIsStale` in `model/lens/trace_test.go`.

**Cost.** A follower reads each such record once more.

**Review.** The test fails if an expiry names nothing. The property test has no expiry, so it adds no evidence.
