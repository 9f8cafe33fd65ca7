# A rejected late edit claimed ids in a space that its writer could not reach

**How it showed.** Mallory's rejected create named an id. The other crew later used that id, and she could then overwrite their record.

**Cause.** The space noted the id as a guest before it had judged the edit.

**Fix.** Guests are stored only for the creates that are applied or passed on. Later ops of the same edit still see them.

**Test.** `TestALateEditClaimsNoIDUnlessItIsApplied` in `internal/shard/space/hostile_test.go`.

**Cost.** None.
