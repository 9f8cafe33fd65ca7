# To erase a deleted record of a union erased its live namesake

**How it showed.** In a review of [the list of deleted records](deleted-lists-live-records.md). An email and a later call both had the id `a`, and the email was deleted. The union listed it as deleted under `a`, and showed the call as `a@calls`.
To erase `a` erased the call for good, and left the email. To move `a` moved the call. The history of `a` was not found.

**Cause.** If no live record showed under an id, the request went to the first source that had a record with it, in the order of the migration.

**Fix.** It goes to the oldest of those records, which is the one that keeps the id while it is deleted. A move of that is refused, as for any deleted record. A history is now looked for among the deleted records too.

**Test.** `TestARequestForADeletedRecordOfAUnionSparesItsNamesake` in `internal/edge/api/named_test.go`.

**Cost.** To ask for the history of an id that no live record has reads all of the collection's sources in the space.

**Review.** In 150 random spaces, two or three sources of a union had one id, made in one edit or in several, and some were moved away and back, deleted or restored. Two of the listed records, live or deleted, were then read and erased by the ids that they were listed under.
Each history was that record's, and each erasure took that record alone, or was refused as ambiguous after an earlier one. Nothing was found.
