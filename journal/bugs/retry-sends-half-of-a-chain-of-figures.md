# A retry sends a corrected figure without the edit that it corrects

**Found by** an independent test of the fixes to the clients.

**How it showed.** Ana saved `{used: 5, spare: 20}` and then `{spare: 21}`, and both lacked access. She typed `used` again. When access returned, `spare` became 1, in both clients.

**Cause.** The first edit was left to the app, so that `used` would not count twice. The second was sent, and counted only its difference.

**Fix.** A figure that was typed over an edit which is left to the app is left to it too.

**Test.** `lab/bugs/moves-and-repeats.test.js` and `client/access_test.go`.

**Cost.** Such edits stay among the rejected until the app retries or discards them.
