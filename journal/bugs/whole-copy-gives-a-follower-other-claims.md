# After a whole copy, a new leader could have other claims than the old one

**Found by** a run of the resolver's laws on 800 seeds.

**How it showed.** Three seeds broke the law that installing the log gives the claims that deciding gave. We saw no wrong value or missed conflict come of it.

**Cause.** The claims that a write leaves depend on what it has clashed with. A follower skipped the search for a whole copy's returns to old values, which count as clashes.

**Fix.** `findUndoing` in `model/resolve/field/copy.go` also runs when claims are derived from the log.

**Test.** `TestRareHistoriesLeaveAFollowerTheLeadersClaims` in `model/resolve/ledger_test.go`.

**Cost.** A follower does that search too.
