# After a failed `setToken`, a tablet's only user saw nothing until she was online

**Found by** an independent test of users and tokens.

**How it showed.** `setToken` was given a function that failed offline. After a relaunch the device had no user, and showed no record.

**Cause.** `setToken` stored the empty name as the device's last user.

**Fix.** The device also stores who that replaced, and assumes them at a launch whose function fails. They do not take the edits that were made after `setToken`, which wait for a token. To keep every unnamed edit from an assumed user was tried first, and hid her own edits from a slow launch.

**Test.** [access.test.ts](../../js/client/test/access.test.ts).

**Cost.** One more member in the device's row, which release 0.2 ignores.
