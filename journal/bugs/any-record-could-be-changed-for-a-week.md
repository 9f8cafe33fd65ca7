# For a week, a token with a part could change any record

**Who found it.** An independent test of the guard on former holders, by a model. Release 0.4 has no such guard at all.

**How it showed.** After a restore, Cy of the blue crew created a job with the id of one of the red crew's, and overwrote its notes. After the upgrade from 0.4 she did the same to a job that was made since.

**Cause.** Where a restore or an earlier release had left no trace of what she held, the guard took her to have held everything, for seven days.

**Fix.** That trust is removed. [The decision](../who-has-held-a-record.md#the-week-of-trust-is-gone) has the options, and what now stands in for it.

**Tests.** `TestARestoreLetsNoPartChangeAnothersRecord` and `TestAPartsWorkAwaitsItsLostAssignment` in `internal/ops/backup`, and `TestWorkFromBeforeLeasesNeedsSomeTraceOfHer` in `internal/shard/scope`.
The last replaces a test that demanded the trust, and `TestARestoreThatHasForgottenHerStillTakesHerWork` now demands a refusal where it demanded trust.

**Cost.** Honest work of which the server has no trace is held or refused, and kept, until an admin applies it.

**Review.** A model that had not written this lost an assignment in a restore, on real nodes. Confirmed work on the job, on a child and on a nested item was applied once the assignment returned or was repeated, and so was offline work once it returned. [Offline work whose assignment was repeated](repeated-assignment-refuses-offline-work.md) was not. Across the upgrade, with the SDKs of 0.3 and 0.4, work was applied after a reassignment, a wider token, a first sync by another device, and new or changed scopes, except [in a quiet space](quiet-space-refuses-work-from-before-the-scopes.md). The two changed tests refuse all that they refused before, and more.
