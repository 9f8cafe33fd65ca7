# A move that was too large froze its space for good

**How it showed.** A record with a long id had 32,400 marks of retried edits. Its move could neither finish nor be refused, and the space answered 503
from then on.

**Cause.** A mark counted for 64 bytes but travelled with the whole id, so the command was larger than a proposal may be.

**Fix.** A mark counts for its id too. A command that is too large all the same is sent without its records, which refuses the move and thaws them.
That also ends a move that is stuck already.

**Test.** `TestAMoveWhoseMarksWouldNotFitInACommandIsRefused` in `internal/shard/space/hostile_test.go`.

**Cost.** None.

**Review.** The original case [failed again](marks-ahead-freeze-a-move.md) after a later change, and now passes. The test had come to pass without the fix. It now
also asks that the marks go ahead, and fails if their ids are not counted. With all the marks put in the command, it fails without the refusal too.
