# A move lost acknowledged edits to a child whose reference a migration had redirected

**How it showed.** A note's cascading reference named folders in version 1, and jobs in version 2. Edits to the note during its job's move were acknowledged, and then purged with it.

**Cause.** The shard kept one link for each field, so it carried the note but did not freeze it.

**Fix.** It keeps every table that any version points the field at.

**Test.** `TestAChildIsFrozenByAReferenceThatAMigrationHasRedirected` in `internal/shard/space/links_test.go`.

**Cost.** None.

**Review.** With only a field's first table kept, the test fails. Nothing else was run against it.
