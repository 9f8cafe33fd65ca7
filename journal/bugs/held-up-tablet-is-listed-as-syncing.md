# A tablet that an unpublished version held up was listed as `syncing`

**Found by** an independent test of the console and the example app.

**How it showed.** Cleo made an edit on the unpublished version 6, and went back to 5. Nothing that she wrote was delivered, and `shapeshift devices` and the console said to wait.

**Cause.** A gateway reported only why it had turned a connection away, and not why it had put a push off.

**Fix.** It also reports a push that waits for a version, a quarantine or a quota. The device is then `refused`, with that reason, until a push gets through or it has nothing pending.

**Test.** `examples/test/wording.test.ts`, which failed without the fix.

**Cost.** Such devices now count for the alert about refused ones.
