# A move that Ana asked for was made with Bo's token

**How it showed.** Ana asked offline for a move that she may not make. It succeeded once Bo had signed in.

**Cause.** The call used whichever token was current when the network returned.

**Fix.** It remembers its user, and waits while somebody else is signed in.

**Test.** "a move waits for the user who asked for it, and is not made with the next one's token" in `js/client/test/users.test.ts`.

**Cost.** None.

**Review.** The test fails if the move does not wait for its user. Nothing else was tried.
