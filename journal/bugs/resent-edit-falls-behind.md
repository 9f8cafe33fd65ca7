# An edit that was sent again was applied after the edits that had been made on top of it

**How it showed.** A create was set aside and sent again, and the record was then updated offline. The update was rejected with `record_missing`. A resent update conflicted with the device's own create. And of two edits that were sent again in the opposite order, the second was rejected with `overtaken`.

**Cause.** A resent edit whose number was skipped goes a second time, under another launch. The edits behind it had gone in the first push. In the new launch it no longer followed those before it. And it could be renumbered only once.

**Fix.** A push ends with a run of resent edits, and nothing more is sent until they have verdicts. A renumbered edit names the one before it in its old launch, and an edit made on top of a resent one names both of its launches. It can be renumbered again.

**Test.** "a resent edit stays between the edits that came before and after it" and the next in `js/client/test/operations.test.ts`, and `TestAResentEditStaysBetweenTheEditsBeforeAndAfterIt` in `client/queue_test.go`.

**Cost.** Up to two round trips for each run of resent edits.

**Review.** If a push does not end with the resent edits, the test of either client fails.
