# A follower of `changes` kept an erased record that shared its id in a union

**How it showed.** A call and an older email both had the id `t`, so the union showed the call as `t@calls`. When either was erased, moved or
restored, a follower kept `t@calls` as it was, with any erased values. About half the seeds of the follower's property test showed it.

**Cause.** The feed took it that the first source always keeps a shared id. In fact the oldest record does.

**Fix.** A change names the marked id of every source.

**Test.** `TestAFollowerKeepsUpWithTheNamesakesInAUnion` in `internal/edge/api/follower_test.go`.

**Cost.** One more id in `stale`, and one more `delete` for an erasure.

**Review.** The test fails without the marked ids. Followers equalled the records for six more seeds of the property test.
