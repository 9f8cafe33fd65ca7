# The expiry of a parent gives its child's id to a namesake

**How it showed.** Two lists of a job were extracted, and made one union. A fault and a hint had the id `a`, so the hint showed as `a@hints`. The fault's job was deleted and expired, and the hint then showed as `a`.

**Cause.** [A record with a namesake does not expire](deleted-entity-returns-on-expiry.md), but the children that go with an expired record were not asked.

**Fix.** A deleted record also stays if one of those children has a namesake.

**Test.** `TestAnExpiryChangesNothingThatACompositeShows` in `internal/shard/space`.

**Cost.** That record and all its children keep their values until they are erased. So does one with more than 4,096 children in unions, since the shard waits while it looks.

**Review.** The test fails without the fix. A namesake two levels down kept its id. A job with 3,000 grandchildren in a union and no namesake expired, and one with 5,000 stayed, as the cost says. Nothing that the union showed changed.
