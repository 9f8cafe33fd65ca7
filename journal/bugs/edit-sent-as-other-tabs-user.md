# An edit made while a new token was being fetched was sent in the last user's name

**How it showed.** Ana was signed in in two tabs. Bo called `setToken` in one, with a function that was slow to answer, and made an edit. Ana's tab showed it, and sent it with her token.

**Cause.** Until a token names its user, edits are nobody's. Any tab that was signed in took those for its own.

**Fix.** Such an edit names its tab. Other tabs neither show it nor send it, and do not claim it when they reconnect. It goes to whoever next signs in afresh, which is the token's subject unless the tab closes, or another is opened, first.

**Test.** "an edit that waits for a new token to name its user is not sent by another user's tab" in `js/client/test/tabs.test.ts`.

**Cost.** One optional field in a queued edit. If the tab closes first, the edit waits for the next launch or `setToken`.

**Review.** If the edit does not name its tab, the test sees it sent by the other user.
