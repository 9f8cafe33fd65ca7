# Spaces whose events failed held up the healthy ones

**Found by** an independent test of the connectors.

**How it showed.** With 64 MiB waiting for 40 failing spaces, another space's edit came after 54 s.

**Cause.** Each failing space was bounded by a count of events, and nothing bounded their bytes together.

**Fix.** Together they keep at most half of the memory, apart from the request that each is repeating. The rest is read again later.

**Test.** `TestSpacesThatFailDoNotFillTheSinksMemory` in `internal/ops/webhook`, which failed without the fix.

**Cost.** None.
