# A tab that kept saving without the lock stopped another's sync

**How it showed.** One tab returned with 3,000 edits while two others saved every few milliseconds without the lock on writing, as a tab does once that lock is stuck. Connections to one SQLite file never take it.
The return had not ended after 15 s, and the device went `offline` with "another process keeps writing to the storage". Nothing was lost. Before transactions had stages, it took 2.6 s.

**Cause.** A transaction of the feed [pauses between its stages](../a-quick-return.md#blocks), and starts again if anybody commits meanwhile. It paused in every attempt, so it could lose all 50.

**Fix.** Only the first attempt pauses. The same return takes 1.2 s. These times are single runs on a busy machine.

**Test.** The last in [`backlog.test.ts`](../../js/client/test/backlog.test.ts).

**Cost.** An attempt that follows a lost race holds the thread for all of its stages at once.
