# A tab's edits were rejected under another tab's old token

**How it showed.** After `setToken` with a new space in a second tab, an edit there was rejected as `forbidden`.

**Cause.** `setToken` restarted only its own link, which then waited for the lock.

**Fix.** A tab that is given a token takes over the connection. That commit comes before its next edit, so the old leader has
stopped by the time that it sees the edit.

**Test.** "a new token in another tab is the one that its next edit goes with" in `js/client/test/tabs.test.ts`.

**Cost.** With several tabs, `setToken` makes the connections of all their users start again.

**Review.** The case failed on a busy machine, and a slow token function let an edit go as another user. See [new-token-loses-race-to-old-tab](new-token-loses-race-to-old-tab.md) and [edit-sent-as-other-tabs-user](edit-sent-as-other-tabs-user.md).
