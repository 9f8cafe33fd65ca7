# A forged identity diverts edits once both records have left

**How it showed.** In the review of [the fix for an identity that is forged in advance](identity-forged-in-advance-diverts-edits.md). A job leaves a space. A writer creates a second job there with its id and its identity, and that leaves for another space.
An edit to the first that has no `seen`, as after a restore, is then applied to the second. The same happens if a job with a forged alias comes back, and leaves again after the true one.

**Cause.** A space lists one position for each identity, and `addStays` in `internal/shard/space/identity.go` replaces it when another record with that identity leaves. The fix compares the list only with a record that is here.

**Fix.** None yet, and none has been tried. The list could note that two records have had the identity, so that such an edit is rejected and kept.

**Test.** `TestAForgedIdentityDivertsNoEditOnceBothRecordsHaveLeft` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** None.
