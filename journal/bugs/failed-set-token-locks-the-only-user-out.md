# After a failed `setToken`, a tablet's only user saw nothing until she was online

**Found by** an independent test of users and tokens.

**How it showed.** `setToken` was given a function that failed offline. After a relaunch the device had no user, and showed no record.

**Cause.** `setToken` stored the empty name as the device's last user.

**Fix.** The device stores whom a `setToken` with a function has replaced. If a later launch's function fails, and she is its only user and has not signed out, her records show. New edits and files are nobody's until a token names somebody.

The first fix also gave her those edits, [which could be the next user's](next-users-edit-goes-as-the-last-users.md), and was undone. To keep every unnamed edit from an assumed user was also tried, and hid her own edits from a slow launch.

**Test.** [access.test.ts](../../js/client/test/access.test.ts).

**Cost.** The device cannot tell who holds it. If an app hands it over with no `signOut`, and the next user's function fails both then and after a relaunch, he sees her records, which release 0.2 hid. He always did if the app was launched with his failing function and no `setToken`.
