# A deleter was not told of a held edit that the delete turned away

**How it showed.** An edit was held, and the office deleted its job. When the rule was mended, the edit was rejected and kept, but there was no conflict (P12).

**Cause.** A held edit that was rejected again took no place in the log.

**Fix.** If a delete is to blame, it now logs the refusal as any edit would. Its ops have its ticket, so they count once, whoever makes them again.

**Test.** `TestADeleterIsToldOfAHeldEditThatItsDeleteTurnsAway` and `TestAHeldEditThatADeleteHasTurnedAwayCountsOnce` in `internal/shard/space/held_test.go`.

**Cost.** A refusal may be logged under the launch of held edits.

**Review.** Without the fix, the test fails. A delete of the parent, and a delete that was undone, were tried. [Both went wrong](held-edit-blames-the-wrong-delete.md), and are fixed.
