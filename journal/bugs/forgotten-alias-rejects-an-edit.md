# An edit is rejected if many devices have created its record

**How it showed.** In the review of [identities](positions-cannot-tell-namesakes-apart.md). Seventy devices each create one id on their first launch, and the first then changes the record. If that had ever moved, the change was rejected as `record_missing`, with no restore at all.
If the record had left, the creates also made the space forget its own identity, and so an edit from before a restore was rejected too.

**Cause.** A record keeps 32 aliases, and a space 64 identities for an id. One that had been pushed out was taken for that of a lost record.

**Fix.** Late creates no longer push anything out. A space notes instead that the record has aliases which are not listed. An op on its author's own pending record goes to such a record, if there is only one and the author cannot have seen it.

**Test.** `TestAnEditReachesARecordThatHasForgottenItsAlias` and `TestManyLateCreatesDoNotMakeASpaceForgetTheirRecord` in `internal/shard/space/identity_test.go`.

**Cost.** The identity 2 has a meaning in a space's list. If a restore loses a create of such a record, the edits on top of that create are applied without it.

**Review.** An edit by a forgotten alias followed its record past a namesake. One on a lost create, whose author had seen the crowded record, was rejected. An edit by such an alias was erased with its record, whether it was sent before or after,
and whether the record had stayed, come back or left. Nothing broke. The case with a record that has left is now `TestAnEditByAForgottenAliasIsErasedWithARecordThatHasLeft`.
