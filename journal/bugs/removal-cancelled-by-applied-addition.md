# A tag that its author had removed stayed in the set

**How it showed.** `TestLaws` failed about once in a thousand runs. Behind a lens, Ana removed a tag in an edit that was rejected, and added it again. She synced, and later removed it while another edit of hers was pending. The tag stayed, and nobody was told.

**Cause.** Her removal continued her addition, and as one cell the two changed nothing. But the record had held the tag all along.

**Fix.** A write that has no rival continues no cell. Its author has seen how the earlier one merged.

**Test.** `TestARemovalOnTopIsNotCancelledByAnAdditionThatItsAuthorHasSeenApplied` in `model/lens/ontop_test.go`.

**Cost.** Each such write adds a cell, until the field is written by somebody who has no edit pending on the record.

**Review.** With such a write continuing a cell again, the test fails. `TestLaws`, which had found it, passed 12,000 fresh histories in each of its modes.
