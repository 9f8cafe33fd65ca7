# A forged identity diverts edits once both records have left

**How it showed.** In the review of [the fix for an identity that is forged in advance](identity-forged-in-advance-diverts-edits.md). A job leaves a space. A writer creates a second job there with its id and its identity, and that leaves for another space.
An edit to the first that has no `seen`, as after a restore, is then applied to the second. The same happens if a job with a forged alias comes back, and leaves again after the true one.

**Cause.** A space lists one position for each identity, and `addStays` in `internal/shard/space/identity.go` replaces it when another record with that identity leaves. The fix compares the list only with a record that is here.

**Fix.** An entry is replaced only by a later one of the same record. If two records have had an identity, it is listed twice, and an edit that names it and has no `seen` is rejected as `record_missing`, and kept.
The list is bounded, so a forger could push the true entry out with aliases. An entry that is dropped therefore leaves a row, which counts as an entry for this purpose.

Such an edit is erased with either record, on the server and in both clients, since P18 overrides P16.

**Test.** `TestAForgedIdentityDivertsNoEditOnceBothRecordsHaveLeft` and `TestAnEditThatNamesTheIdentityOfTwoRecordsIsErasedWithEither` in `internal/shard/space/identity_test.go`.
For the SDK, "an edit from before a restore is emptied if the second of two records with its identity is erased" in `js/client/test/restores.test.ts`.

**Cost.** An edit that goes by an identity takes one more lookup, and a space keeps a row for each identity that its list drops. A forger can still have the edits with no `seen` to that record rejected, and an erasure of the forged record takes their values.

**Review.** We looked for an honest record that is taken for two. In 150 random stories one job toured three spaces, gained aliases, and went through up to two restores. No edit that named its identity was rejected. Further forgeries were not tried.
