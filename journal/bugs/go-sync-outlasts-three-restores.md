# A Go device does not finish `Sync` in two minutes, in the check of restores

**Who found it.** The check of restores, once with seed 51033 and once with 71004, when models ran it on overloaded cores. See [the replay](../../lab/open/replays/go-device-does-not-finish-its-sync-after-a-restore.mjs).

**The likely cause.** The check allows a call two minutes, even if it spends them wiping the cluster. Each restore makes a device send its history again and download every space, and `Sync` rightly waits for that. On starved cores, the next fault comes before it has finished.

**The evidence, for seed 71004.** The call began about 20 s after the first edit. At least nine faults and three restores followed, and the last restore ended some 10 to 20 s before the deadline.
The device's stacks show work, and no deadlock. The edits from before the call had their verdicts, its second barrier was under a minute old, and it was in `fdatasync`, saving the end of three downloads. Its 42 pending edits fit a history that is being sent again.

We played that seed four more times and kept the records. These figures are from a busy machine.

| The run took | Its restores ended at | The longest `Sync` of a Go device |
|---|---|---|
| 128 s | 23, 51 and 74 s | From 45 to 57 s |
| 144 s | 27, 50 and 87 s | From 47 to 65 s |
| 254 s | 38, 72 and 104 s | From 84 to 186 s |
| 260 s | 32, 73 and 103 s | From 28 to 142 s |

The last two ran at a load average of up to 337. So a call can last 114 s, across all three restores, and then return. Every call returned, and all four runs passed. In the slowest, no device of the TypeScript SDK finished a sync between 16 and 220 s, so the wait is not peculiar to Go.

One run of each seed with all its processes on one core passed too. Their longest calls took 38 and 34 s, and each spanned a restore.

**What is not known.** The failed call was not left to finish, and we have no stacks for seed 51033. So a rare hang is not ruled out, although nothing points to one. We did not measure where the time goes after the last restore.

**Why it is open.** To count the two minutes from the last restore would loosen the check on quiet cores too, so we left it as it is.
