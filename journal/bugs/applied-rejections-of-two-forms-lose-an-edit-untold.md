# Two rejected forms, once applied, lost an edit with no conflict

**Found by** an independent test of the back office.

**How it showed.** Two forms of one writer wrote a note on a visit and removed that visit. That is a conflict, but there was none if both had been rejected and an admin applied them.

**Cause.** The removal's base was compared with the record when it was lowered, before the note was there.

**Fix.** A removal with a base has not seen what its writer's unapplied edits would write, unless a later edit of that writer has replaced it.

**Test.** [`TestARemovalHasSeenWhatItsBaseShowsAndNoMore`](../../internal/edge/api/deleted_saves_test.go).

**Cost.** An edit that removes something with a base reads up to 64 of its writer's rejected edits. Older ones are not compared.
