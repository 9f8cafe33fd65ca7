# `synced()` never resolved on short connections

**How it showed.** The device held 276 edits, where 14 had been acknowledged at the call, and was still waiting.

**Cause.** Each connection asked for a new barrier, at the end of the log as it then was.

**Fix.** The SDK and the Go client keep where each log ended when they first heard after the call, and are done once their cursors
have got there. The server says if a move is under way, since that position would then not be enough.

**Test.** "synced needs only the end of the log that it first heard of…" in `js/client/test/consistency.test.ts`, and
`TestSyncEndsAtTheFirstHeadThatItHeardOf` in `client/session/session_test.go`.

**Cost.** Protocol: an optional flag in Behind and CaughtUp.

**Review.** The new way for `synced()` to end skipped the questions about erasures. See [synced-before-erasures-on-short-connections](synced-before-erasures-on-short-connections.md).
