# A forwarded edit was applied again once in each retention

**How it showed.** One part of an edit was applied in a new space, while the other waited for a quarantine to end. After each retention the first part was applied again.

**Cause.** The new space forgot the writer under which it counted forwarded edits, although the old space was still repeating the delivery.

**Fix.** Such a writer is never forgotten, since the new space cannot know when the old one has finished.

**Test.** `TestAForwardedEditIsAppliedOnceHoweverLongItsDeliveryTakes` in `internal/shard/space/again_test.go`.

**Cost.** One small row, with any rejections, stays for each launch and move that had late edits.

**Review.** With such a writer forgotten as any other, the test fails. Nothing else was run against it.
