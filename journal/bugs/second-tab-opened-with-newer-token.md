# A tab that was opened with a newer token sent its edits under the older one

**How it showed.** Ana was given a new space, and opened a second tab, which had her new token. Its edits went on the first tab's
connection, whose token did not allow them.

**Cause.** A tab took the connection over only in `setToken`.

**Fix.** The store has a hash of each user's newest token, and its `iat`. A tab that is opened with another, which is not older, takes the
connection over before its first edit is saved.

**Test.** "an edit in a tab that was opened with a token that is … goes with the newer" in `js/client/test/tabs.test.ts`.

**Cost.** Opening such a tab drops the connection once. A token function is now called at `open` even if `user` is given, though `open` does
not wait for it.

**Review.** If the tab does not take over, the test sees the edit go with the older token.
