# A device said that it was synced although it had found damaged records

**Found by** a review of the code.

**How it showed.** In a test, the commit that notes damage failed once. `synced()` resolved, and the record stayed missing.

**Cause.** The failure was dropped, and a launch reports each space's damage only once.

**Fix.** The note is tried again every two seconds, and the device is not synced until it is stored.

**Test.** [damage.test.ts](../../js/client/test/storage/damage.test.ts), "damage whose note cannot be saved…".

**Cost.** None.
