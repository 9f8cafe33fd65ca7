# One user's move, retry or file became the next user's

**Found by** independent tests of the native libraries and of the clients, by a model.

**How it showed.** Ana's `Move` waited for a connection, and was made with Sue's token. `Retry` sent Ana's refused edit as Sue's.

**Cause.** Each request took the present user's token, and the calls on an edit did not ask whose it was.

**Fix.** A move, a look-up and a download note their user, and get no token once that has changed. An added file is that of the user who began adding it. `Retry`, `SetAside`, `Resend` and `Dismiss` refuse another's edit.

**Test.** `TestACallStaysThatOfTheUserWhoBeganIt` and `TestNobodyActsOnAnotherUsersEdit` in `client`.

**Cost.** Nothing.
