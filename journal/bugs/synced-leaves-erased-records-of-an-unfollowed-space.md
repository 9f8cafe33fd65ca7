# `synced()` resolved while an unfollowed space still had an erased record

**Found by** an independent reading of the documents, which admitted it.

**How it showed.** A device kept a space that it no longer followed, and a record there was erased. After `synced()` it still had the record.

**Cause.** It visited such spaces after each sync, and nothing waited for the visit.

**Fix.** The sync waits. It does not on a full storage, or once a connection has broken during it, when it could otherwise never end.

**Test.** "a device forgets what is erased in a space that it keeps and does not follow" in [erasure.test.ts](../../js/client/test/erasure.test.ts).

**Cost.** One round trip in each sync for each space that is kept and not followed. `synced()` waits while such a space's shard is down.
