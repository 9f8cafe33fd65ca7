# The next user saw the last one's records if his token failed

**Found by** a test of the admitted limits, by a model.

**How it showed.** The tablet was handed over with `setToken` while offline. After a relaunch it showed Ana's records.

**Cause.** The SDK presumed that a device's only user was renewing her token.

**Fix.** That guess is gone, so a relaunch shows what the device showed before it.

**Test.** "after a setToken that fails, a launch whose token fails too shows none of her records" in `js/client/test/access.test.ts`. It replaces a test that demanded the guess.

**Cost.** An app that renews with `setToken` while offline shows nothing until a token comes. It should give `open` a function.

**Review.** A model that had not written the fix read it. It brings back [an earlier bug](failed-set-token-locks-the-only-user-out.md) on purpose: the only user of a tablet sees nothing offline after such a `setToken`. Her work is kept, and the manual says so, so the trade was left as it is.
