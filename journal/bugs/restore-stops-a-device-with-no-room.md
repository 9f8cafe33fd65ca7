# After a restore, a device that could write nothing sent nothing

**How it showed.** Devices were over their quota, with 400 pending edits, when the cluster was restored. They showed the edits, said that they were full, and sent none of them. This is what [the fix for a nearly full storage](restore-rewrites-a-full-queue.md) leaves. Nothing is lost, and the edits go once there is room.

**Cause.** The server takes no edit until the device names the new epoch, and the device takes up an epoch only by storing it. Its own pending edits may be what fills the storage, and it cannot delete those until they are applied.

**Fix.** See `js/client/src/sync/relay.ts`. The device takes up the restore in a copy of its rows in memory, and sends the queue from there. That sends just what the store would, and the server decides each edit once.
A browser then deletes the edits that were applied, [as it does without a restore](download-rewrites-a-full-queue.md), which makes room for the restore itself. Rejected edits stay. A second restore has the deleted ones stored again.

The relay stops at a gap that shows the loss of an acknowledged edit which the device keeps, since once that is skipped nothing else shows it. If the next connection still has no room, the device gives those edits up, as a full one always has, and goes on.
If the storage refuses even that deletion, the edits behind the gap wait for room. That is left open: to skip the gap would hide the loss of an edit that the device still holds.

The Go client has no relay, and sends nothing until it has stored the restore. It [needs little room for that](go-download-rewrites-a-full-queue.md).

**Test.** Those under "after a restore, a device whose storage can record nothing" in `js/client/test/sync.test.ts`. The last is what is left, and is expected to fail. Against a real node, four devices over their quota sent 400 additions each, and ended with the exact sum.

**Cost.** A second connection, and the queue is sent twice. Files wait until the restore is stored. An acknowledged edit that the device has given up is not offered to be sent again, and the deleted edits have [the same price as before](discarded-edits-are-hidden-until-a-sync.md).

**Review.** Without the relay, four of its tests fail. Against a real node, eight devices sent 300 additions each after a restore, with no room or too little, with and without a rejected edit, and with and without six relaunches on the way.
Each sum was exact before there was room, and the rejection was kept. But with two tabs and a second restore, [a pending edit could be deleted](discarded-edit-is-deleted-again.md), which is fixed.
