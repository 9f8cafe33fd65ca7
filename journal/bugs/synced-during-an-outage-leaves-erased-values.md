# A device called itself synced with erased values, while their shard was down

**Found by** reading the code, and then by its test.

**How it showed.** A device asked what had been erased in a space whose shard had no quorum. After five seconds the node answered that nothing had. By reasoning, `synced()` then resolves with the erased values on the device.

**Cause.** The gateway gave an empty answer for any failure, so that a space which the device does not follow could not hold up its sync.

**Fix.** The gateway asks until the shard answers. That also mends the clients of release 0.2. It still does not wait for a quarantined space, which erasure does not reach.

`syncOnce` had a like fault: it said `done` while the storage could not be rid of erased values. It now does not.

**Test.** `TestAQuestionAboutErasuresHasNoAnswerWhileItsShardHasNoQuorum` in [outage_test.go](../../internal/edge/gateway/outage_test.go), and "a sync fails until the erased values have left the file" in [erasure.test.ts](../../js/client/test/erasure.test.ts).

**Cost.** `synced()` and `Sync` wait for the shard of any space that the device keeps, or of which it keeps a rejected edit. Edits and feeds go on meanwhile.
