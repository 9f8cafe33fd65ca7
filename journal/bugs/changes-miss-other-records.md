# `changes` said nothing of a record that is computed from another

**How it showed.** A job showed the town of its site. When the site was edited, the stream had an op only for the site. An entity that lost its last
referrer got no `delete` either.

**Cause.** Each op was translated for its own record alone.

**Fix.** A change has `stale`: the records and collections that the edit may have changed in ways that its ops do not say. They come from the tracer
that the feed of all spaces uses. To give their values instead would take the whole space as it was at each edit.

**Test.** `TestAChangeNamesTheRecordsThatComputeFromItsOwn` and `TestACopyThatFollowsChangesEqualsTheRecords` in `internal/edge/api/follower_test.go`.

**Cost.** A follower must read again what `stale` names, which for a formula through a reference, or for entities, is a whole collection.

**Review.** Further seeds of the property test found that `stale` missed an id in a union, and that it could name an id which HTTP could not read: see
[changes-miss-a-namesake-in-a-union](changes-miss-a-namesake-in-a-union.md) and
[record-named-slash-is-out-of-reach](record-named-slash-is-out-of-reach.md).
