# A crowd's ordinary edits made its leader read whole records

**Found by** a model, which profiled [the crowd's script](../../lab/open/limits/crowd-that-corrects-one-text-crawls.mjs) and logged why each edit had no shortcut.

**How it showed.** After about 220 of 400 devices, the space decided one backlog in three seconds. We had put that down to the length of the texts. But most of the leader's time went into some 1,100 of 350,000 edits, which took the full steps. Those read a record with all of its history and conflicts, and the busiest has tens of megabytes.

**Causes, and the fix of each.** No result changes, and no format. The times are from a busy machine.

| Cause | Its cost | Fix |
|---|---|---|
| A figure that is typed twice into a sum, in a race, closes the conflict of the first. Only the whole record could tell whether that was open | 551 edits, 17 s | The marks find that conflict in the tail. If it is not there, the edit takes the full steps as before |
| Once a history had been trimmed, every op on a child from an older copy took the full steps, in case its parent had expired. Those read the parent | 587 edits, 5 s | The marks know when the parent was created. Only one that is newer than the copy is in doubt |
| In a space with many conflicts, each op that opened one read its record, to check their quota | 11 s in 25, once the first two had gone | The marks keep an upper bound for each record, and read it only when that reaches the quota |
| A trim dropped the heads of sums | Not timed apart | It keeps them, as it does those of texts |
| A trim unpacked a page's conflicts twice, and packed them again unchanged | About 3 s in 25 | It leaves their rows alone if their bytes are the same |

The first two fixes alone gained almost nothing, since the check of the quota then read the same records.

**What it gained.** Three runs of each version played side by side on a quiet machine, with three cores each, and were stopped after two minutes.

| | Before | After |
|---|---|---|
| Median time to synced, in s | 51.6, 52.7, 50.7 | 33.5, 32.7, 33.0 |
| Devices that synced between the 60th and the 100th second | 19, 18, 12 | 38, 37, 37 |
| Devices unfinished | 169, 170, 169 | 124, 122, 125 |
| Edits rejected | 0, 0, 0 | 657, 1,638, 1,366 |

**The script still fails, and that bug stays open.** The crowd now gets far enough, in that time, to fill the 32 MiB that the busiest note may have in open conflicts. Its further conflicting edits are then rejected as `quota_exceeded`, and kept. The quota is as it was, and [the slower code also reached it](hot-crew-outgrows-the-leaders-memory.md) in a longer run.
What remains is mostly folds and trims, which rewrite the texts that each merge and each conflict repeats. Each piece of a trim also makes the node unpack its pages again, and no fold runs during a trim. The cure is still a result and a conflict that do not repeat their text, which needs new formats.

**Tests.** `internal/shard/decide/crowd_test.go` has one for each cause, and one for a parent that must still be doubted. `TestACrowdsShortcutsGiveTheResultsOfTheFullSteps` compares random races with the resolver, among folds and trims, and checks the bound against the real conflicts.

**Cost.** About 200 bytes of the leader's memory for each record whose conflicts have been measured.

**Review.** A second model played 12 random stories of racing figures on real nodes, with kills and settlements, on the builds before and after. The records and conflicts were the same after each of 1,570 turns. Both builds refused the same edits of 150 as a record's conflicts filled their quota and were settled.
With a retention of 8 s, up to 279 conflicts outlasted each expiry unchanged, and an erasure still reached them. It did not make a space large enough for a trim, so the heads that outlast one were only read.
