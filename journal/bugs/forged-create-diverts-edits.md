# A writer can divert a record's edits to a namesake that has left

**How it showed.** In the review of [identities](positions-cannot-tell-namesakes-apart.md). A job leaves, and a second takes its id. A writer sends a late create of the first, and gives it the identity of the second.
From then on, any edit to the second that had no `seen` was applied to the first, in its new space. The identities 0 and 1, which have other meanings, were taken too.

**Cause.** A space listed the identity of every create that it forwarded, and looked in that list before it looked at the record that it has.

**Fix.** It does not list the identity while a record has the id, but only [that there is an unlisted alias](forgotten-alias-rejects-an-edit.md). It never lists one below 3.

**Test.** `TestAForgedCreateDivertsNoEditToANamesake` in `internal/shard/space/identity_test.go`.

**Cost.** If two records with one id have each been sent such creates, an edit with no `seen` on top of one may be rejected and kept.

**Review.** The identity was forged before the second job came, as an alias or by a late create, and that job was then created or moved in. [Its edits were still diverted](identity-forged-in-advance-diverts-edits.md). They are now rejected and kept.
