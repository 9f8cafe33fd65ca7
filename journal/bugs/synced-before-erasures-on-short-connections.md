# On a link that kept dropping, `synced()` resolved while the device still held erased values

**How it showed.** A device had a rejected edit in a space that it did not follow. No connection lived to reach its barrier, and `synced()` resolved without the device ever asking what had been erased there.

**Cause.** The questions were asked only after a barrier. The other way for `synced()` to end, by reaching where each log had ended, skipped them.

**Fix.** That way too asks the questions, and waits for their answers.

**Test.** "on short connections too, synced waits to hear what was erased in a space that is not followed" in `js/client/test/consistency.test.ts`.

**Cost.** One more round trip for each question, only on a device that keeps values of such a space.

**Review.** With three such spaces, and connections that lasted for one question, [`synced()` never ended](erasure-questions-start-again.md), whether or not they reached their barriers. That is fixed.
