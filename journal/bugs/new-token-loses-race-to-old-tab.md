# On a busy machine, an edit made after `setToken` in a second tab still went with the old token

**How it showed.** In Chromium under heavy load, the case of `new-token-ignored-in-second-tab` failed in 9 runs of 16: the edit was rejected as `forbidden`.

**Cause.** The tab took the connection over only if it had heard of another tab, which one that has just opened may not have. And it relied on a head start of half a second to get the new lock first.

**Fix.** Where there can be other tabs, `setToken` always takes over. The tab asks for the new lock before it commits the takeover, so before any other can know of it. The same case then passed 12 runs of 12 under load.

**Test.** "a tab that has yet to hear of the leader still sends its edit with its new token" and its variant in `js/client/test/tabs.test.ts`.

**Cost.** One commit for each `setToken` in a browser.

**Review.** If `setToken` does not take over, both variants of the test fail. If the takeover counts only once it is committed, the slow one
does.
