# Unfinished frames filled a short connection for good

**How it showed.** A device on the shortest connection never synced again, though nobody was writing.

**Cause.** It listed a dozen frames that would never be sent again behind each Hello, which left no time for an answer.

**Fix.** On a brief connection the SDK and the Go client list only the newest two. And a download needs the log only
from its first page on, where it used to be sent all that had been written since its first step.

**Test.** "a brief connection lists only the newest unfinished frames" in `js/client/test/consistency.test.ts`, and
`TestABriefConnectionListsOnlyTheNewestUnfinishedFrames` in `model/flow/inbox_test.go`.

**Cost.** None.

**Review.** With the limit of two taken out of either client, its test fails. The change to downloads was not taken out.
