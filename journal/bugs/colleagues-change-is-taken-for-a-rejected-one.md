# A colleague's change to an item is taken for an equal one that was rejected

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the review of [the fix that takes rejected changes out of a write](rejected-change-comes-with-its-item.md), which causes it. Ana and a colleague both change a part's quantity from 1 to 7, and hers is rejected.
She reads the colleague's edit, but not as far as her own. Somebody removes the part, and her change to its bin brings it back with a quantity of 1. That is a conflict with the removal, and her device keeps the rejected 7.

**Cause.** Her write is just what it would be if only her rejected edit had given the part a 7. The removal has replaced the colleague's cell, so the record does not tell either. Only the log does, but each replica trims that by itself, so a verdict must not depend on it.

**Fix.** None yet. We had the server follow a rejected edit only if its device had read nothing since making it. That closes this case, but the rejected 7 then comes along whenever the device has read any other edit, which is far more common.
The old bug was worse, since it needed no colleague with the same value, so the fix that causes this one stands.

**Test.** `TestAnItemComesBackWithAQuantityThatAColleagueHadWrittenToo` in `internal/shard/space/known_test.go` is expected to fail. `TestARejectedChangeIsTakenOutAlthoughItsDeviceHasReadAnotherEdit` in `carried_test.go` is the case that the attempt broke.

**Cost.** None.
