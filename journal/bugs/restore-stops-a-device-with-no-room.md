# After a restore, a device that can write nothing sends nothing

**How it showed.** Devices were over their quota, with 400 pending edits, when the cluster was restored. They showed the edits, said that they were full, and sent none of them. This is what [the fix for a nearly full storage](restore-rewrites-a-full-queue.md) leaves. Nothing is lost, and the edits go once there is room.

**Cause.** The server takes no edit until the device names the new epoch, and the device takes up an epoch only by storing it. Its own pending edits may be what fills the storage, and it cannot delete those until they are applied.

**Fix.** None yet. The device would have to act on a restore that it holds only in memory, and every tab's safety rests on its sending only what it has stored. That was not built.

**Test.** "a backlog is sent after a restore, although the storage can record nothing" in `js/client/test/sync.test.ts`, which is expected to fail.

**Cost.** None.
