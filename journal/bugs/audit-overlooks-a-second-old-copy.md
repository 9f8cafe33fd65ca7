# The second audit blames a device that was put back to an old copy twice

**How it showed.** `node lab/audit/second/main.js --seed 10901 --nodes 5 --steer --sink --erase`, at `4e60632f`, failed with P2 broken by two reads of device 2. It showed ticket t15 without its own edit 127, and t27 without its own edit 116, although each ticket showed a later edit of that device. The final state was right.

**Cause.** The device's storage had been replaced with a copy that never held those edits, and the checker does not allow for that in this case. These are the events, in seconds since the run began.

| Time | What happened to device 2 |
|---|---|
| 10.8 | Its storage is copied |
| 13.8 to 15.1 | It makes edits 116 and 127, and hears that both are applied |
| 16.4 | It is put back to that copy, which has neither edit |
| 18.8 to 19.5 | Before it has synced, it makes edits 143 and 144 to t27, and 146 to t15 |
| 19.8 | Its storage is copied again, still without 116 and 127, and with those three pending |
| 26.5 | It has synced, and shows 116 again |
| 28.4 | It is put back to the second copy |
| 29.8 and 30.8 | Before it has synced, it makes the two reads |

Each read equals the device's last read of that ticket before the second copy was taken, with the one edit that it made in between on top. The two missing edits were acknowledged, and not pending. The device stayed on version 1. Both tickets had moved out of the space by then, but the copy was too old to show that. So nothing points to the SDK's view: it showed what the storage held.

The checker lets a device that was put back lack its later edits until it has synced (`mayLack` in `lab/audit/second/lib/check.js`). But it ties each edit to the one restore whose copy was taken before the edit and put in place after it. The sync at 26.5 ended that allowance. The second restore did not renew it, since its copy was taken after the edits, although from storage that had lost them.

**Fix.** The checker now counts an edit as forgotten again if the device is put back to a copy from between the first restore and the next sync.

No change to the SDK could show an edit that is not in its storage before it has synced. [P6](../../docs/promises.md) says that a device reads its own acknowledged edits, and does not state that exception.

**Test.** [A probe of the checker](../../lab/audit/second/probes/checker.test.js) has these times. Before the fix, `--check` repeated the failure on the recording. With the synced reads between the two restores taken out of a copy of the recording, the same checker finds that every promise held. The device's later reads of t27, after a sync, all show edit 116. It did not read t15 after a sync, since that had gone to a space which it does not follow.

**Cost.** None.
