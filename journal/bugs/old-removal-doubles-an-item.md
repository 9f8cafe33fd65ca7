# An old removal doubled an item for a writer with no cursor

**How it showed.** A job had once lost a part that had no key. Later a colleague annotated another part, and an old HTTP writer, which sent a base but no cursor, painted that one. The job then had it twice, each with one of the changes, and a conflict.
A review of [the count of removals](old-change-goes-to-a-similar-item.md) found it.

**Cause.** A writer with no cursor counts as having missed every removal, so the counts seemed to prove that the annotated part was a replacement.

**Fix.** The counts prove that only for an op that has a cursor, and is not made again. Any other makes its change to the similar item.

**Test.** `TestAnOldRemovalDoublesNoItemForAWriterWithNoCursor` in `model/lens/removals_test.go`.

**Cost.** Such a write is still a conflict, although it loses nothing. If the item really was replaced, the change goes to the replacement, with that conflict.

**Review.** We sent the change with no cursor after two earlier removals by an old app or a new one, with and without a converting lens. The part was never doubled, and had the change. Where it had really been replaced, the change went to the replacement with a conflict, as the cost says. We did not try an op that is made again.
