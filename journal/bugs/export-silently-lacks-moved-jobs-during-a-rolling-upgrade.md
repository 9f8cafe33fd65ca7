# An export silently lacked moved jobs during a rolling upgrade

**Found by** an independent test of the fixes to exports.

**How it showed.** With one node of five upgraded, an export succeeded with 19 of 24 jobs.

**Cause.** A replica of 0.2 does not count a space's moves, and that was taken for none.

**Fix.** The export reads the log of such a replica's space, and fails if it has a move. So the loss is no longer silent, but such an export still does not succeed.

**Test.** It takes nodes of two releases, and has no test in this repository yet.

**Cost.** Until the upgrade ends, an export of all spaces can fail if a record moves, or a busy space trims its log.
