# An empty token opened a shared tablet as its last user

**Found by** an independent test of the clients.

**How it showed.** Bo and then Ana had used a tablet. Its token function then answered with an empty string, as after an expired login, and the app showed Ana's records.

**Cause.** `Credentials.token` asked whether the device was shared only if the function threw.

**Fix.** An answer with no token counts as a failure does.

**Test.** "a shared tablet has no user if its token is …" in [users.test.ts](../../js/client/test/users.test.ts).

**Cost.** None.
