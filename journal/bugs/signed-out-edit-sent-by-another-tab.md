# An edit in a signed-out tab was sent as the user of another tab

**How it showed.** It went under that user's name, and stayed nobody's on the device. Had its verdict been lost, the next user to sign in
would have sent it again, and it would have been applied twice.

**Cause.** Any connection took an edit that had no user.

**Fix.** After `signOut` or `setToken`, such an edit waits for whoever signs in next, as one that waits for a slow token already did.

**Test.** "an edit in a tab that has signed out is not sent by another user's tab" in `js/client/test/tabs.test.ts`.

**Cost.** None.

**Review.** If a tab that has signed out does not mark its edit, the test sees it sent.
