# A rejected late edit claimed ids in a space that its writer could not reach

**How it showed.** Mallory's rejected create named an id. The other crew later used that id, and she could then overwrite their record.

**Cause.** The space noted the id as a guest before it had judged the edit. So did the spaces that the edit only passed through.

**Fix.** Guests are stored only for the creates that are applied or passed on. A space also notes when it makes a record of its own with the id of one
that has left or passed through, and a guest's row gives no claim on that record.

**Test.** `TestALateEditClaimsNoIDUnlessItIsApplied` and `TestALateEditThatIsRejectedFurtherOnClaimsNoIDOnItsWay` in
`internal/shard/space/hostile_test.go`.

**Cost.** One new kind of row.

**Review.** A claim was tried through a guest that had expired, and through one whose address had. [Both succeeded](expired-guest-gives-a-claim.md), and are fixed.
