# Kotlin made one thread's writes out of order

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** A screen that saved at each keystroke left an earlier text on the server in most jobs.

**Cause.** The port gave each request a goroutine, and they raced for the client's lock. Swift uses the same port.

**Fix.** Each request waits for the one before it to have taken effect, and lets the next begin before it waits for anything itself. Reads and changes of user
are in the same line, so a write cannot become the next user's. A queue for writes alone would have let a read pass the write before it.

**Test.** `TestRequestsTakeEffectInTheOrderInWhichTheyWereWritten` in `client/native/abi_test.go`.

**Cost.** A read now waits for the writes that were called before it. They shared one lock already.

**Review.** An independent test, by a model, read every verb for a wait that would hold up later calls, and found none. With eight callers at once, 1,108 increments counted once each, and all 277 photos arrived.
