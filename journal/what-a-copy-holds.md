# What a copy holds

## The problem

A record that has moved, or has been downloaded, comes whole. A device with an undecided addition could not tell whether that copy held it, so [it kept the figure that was on show](telling-losers.md) until the verdict.
Each such figure had once been true, but it was a wrong answer beside the newer records around it. The checks of restores reported D43 460 times with seed 23211, and 277 times with 23212. The main promise check failed on it with seeds 27101, 23206 and 23207.

The rule had also grown to five: keep the figure, take a rejected op out of later figures, end the doubt at a later op, end it at a verdict, and give a retry no figure. It did nothing for a text or an array, whose old op lay on a copy that had newer words.

## The options

Only the last was built. The costs of the others come from reading the code.

| Option | Why it lost or won |
|---|---|
| Hold back a whole copy until the device has its verdicts | One shard that is down would stall every feed, and nobody can ask about the edits of a device's other user |
| End a download with the space's receipts for the device | A receipt stays in the space that gave it, so it says nothing of a record that has moved in |
| The device asks about its undecided ops | It takes a round trip after each move, and the answer can be lost like the verdict |
| Keep each device's list in a section of its own beside the page, as conflicts are | A download would carry no other device's list. But every fold would regroup the lists, a move would need them all, and the device would need a second kind of state |
| One entry for each device, with a counter that rises across its launches | A device that is put back to an old copy uses those numbers again, and would hide its new edits |
| List only the ops that change sums and sets | To install the log would need the catalog, and old texts would still cover new ones |
| **Each record lists its writers** | The answer travels in the copy, through moves, folds, repairs and restores. The device stores nothing about doubt, and pages are still sent unopened |

We had turned that down before, since a busy counter has thousands of writers and retries need exact keys. The first is met by a bound, and the second by the flag that retried, reapplied and resent ops already had.

## What it costs

These are packed bytes for each record, in a page of 500 synthetic records with ten short fields. Each edit changes one field, from a launch that is drawn at random.

| Edits after the create | Launches | Without the list | With it |
|---|---|---|---|
| 0 | 60 | 65 | 67 |
| 3 | 60 | 113 | 127 |
| 20 | 60 | 200 | 263 |
| 20 | 1,000 | 216 | 293 |

So each launch that changes a record adds about 4 bytes to every download of it. Further edits of that launch add nothing, and nor do those of programs.
To list an op took 0.1 µs with one writer, 4.5 µs with 150 that take turns, and 29 µs with 1,024, in one run on a busy machine.

No entry expires, since a device that has missed a verdict may be away for any length of time. If downloads need the bytes back, the sections of the fourth option would give them, with no loss of exactness.

## What the checks found

These ran at `e523256d`, on four cores of a busy machine.

| Check | Seeds | Result |
|---|---|---|
| Restores, on 3 and 5 nodes | 23211, 23212 | No D43. Both still failed on D24, for deletes that were rejected as `record_in_use` |
| Promises, 3 nodes | 23206, 21501, 27101 | Passed |
| Promises, 5 nodes | 21502, 23207 | Passed |
| The second audit, 5 nodes | 23215 | Passed |

Seeds 27101 and 23207 ran twice. The first time, three checks shared the four cores, and each of the two failed on P17 alone, with a p99 of 406 and 502 ms. By themselves they had 104 and 105 ms.

## Rejected ops of earlier launches

An op at first listed only eight of the launches that it names, since each took a pass over the list. The fault suite found a rejected write of the tenth on top of later values. To list 32 only moved that limit.
Only the last of these options was built.

| Option | Why it lost or won |
|---|---|
| The device goes by the order of its queue: a copy that holds a later op has passed the earlier ones | The later op leaves the queue once it is applied, so the device would have to keep it, or store a mark. A device that is put back to an old copy lacks it altogether. And an edit that was set aside is decided after later ones |
| **List every launch that an op names, in one pass** | It removes a rule. A rejected op is now listed just as an applied one is, and only the bound on the whole list applies to either |

A rejected retry had the same symptom after a single launch, since later ops named only its first key. They now name its own number too.

One op can now fill the list, where that took 32. It pays for each entry with its own bytes.
An op that its author had not seen, as one of another tab, is not named. It covers a later value until its verdict, as any pending write covers a colleague's.

## What is not exact

- The list keeps 1,024 entries, so that a token cannot make a record grow by inventing writers. [The limits](../docs/reference/limits.md#what-a-device-cannot-know-or-keep) say what happens beyond that.
- Records of release 0.1 have no full list, and a restore can fill a list with repeated ops. So a download after either waits for the backlog's verdicts.
- An entry has no subject. A colleague who may write a record could use another device's writer, and so keep that device's edits to it off the show until they are decided. No edit is lost by that.

## A full list

A device missed the verdict on an addition, and 1,024 launches then wrote the record. The device's next connection asks for its feeds and sends its queue at once, so the copy could come first, and the addition showed twice.
Only the last option was built.

| Option | Why it lost or won |
|---|---|
| Never drop an entry | Each op takes a pass over the list, and each download carries it |
| Hide an undecided op if the list is full | An addition that was never applied would vanish instead |
| Every connection fetches its verdicts before its feeds | Each reconnection with a backlog would wait a round trip or more, for a rare case |
| **A whole copy with a full list ends the connection, if its backlog is undecided. The next fetches the verdicts first** | It reuses the wait that follows a restore, and costs one reconnection. A download goes on where it stopped |

What is left has no cure but a stall. A copy of bounded size cannot say, of each of any number of writers, whether it holds that one's edit. So there are two histories with the same copy, of which only one holds the op, and only the verdict tells them apart.
A device that cannot get the verdict must guess, or refuse the copy and with it the rest of the space. The wait has no bound if the edit's user never signs in again, or its version is never published.
We also do not wait for edits that were made on the present connection. That part is a choice: their verdicts are already on their way, and a device that keeps adding to a busy counter would never finish a download.

## A record that a restore has lost

A colleague created a job after the backup, so the download after the restore lacks it. Take one run in which her device reconnects a minute later, and one in which it never does. Until then, the server and every other device see the same in both.
In the second, a device must drop the job to agree with the server. So it drops it in the first too, and any delay only moves the moment. We could keep the old record on show, marked as doubtful, but every edit to it would be rejected.
A job whose move was undone is like any whose departure is heard before its arrival: to show it throughout, one space's download would wait for another shard, which may be down.
[The tests](../js/client/test/overtaken.test.ts) show that the app hears of the restore before the job goes, and that its own edit stays listed.

## What a copy cannot say

The checks of restores then found two wrong views that no list of writers explains.

**A second create stood in for a job.** The job had moved, and its device had created the id again at its home. A restore undid the move. Once the job's last space had been downloaded, the device had no copy, forgot the move, and laid its create on nothing.
We could have laid it as a second create, but the job would still have lacked all that was in its copy. We could have kept the old copy on show, but a space would then hold records of two epochs.
Instead the device remembers the move until it has downloaded the home too. The job shows nowhere meanwhile, as on any device that has no such create.

**A sum that followed a formula kept a rejected addition.** A write to such a sum shows as it was written, since its base stands for the formula's value. That is wrong once the base has a rejected or lost write in it.
To evaluate the formula at each showing would disagree with the server whenever a colleague has changed an input, and would make one record's cells depend on other records.
So a write that is made on top of others notes the formula's value. If an input changes as well, that note is out of date until the copy has the write. Arrays with items note nothing, since that would store each twice.

## Wrong guesses

- We took the last number of each writer to be enough. But an op of an earlier launch, whose rejection a download has passed over, would then lie on the same user's later, applied value. An op already names the other writers' edits that it was made on, so those are listed with it.
- A higher number does not always mean that the copy holds an edit, since a held one is applied after later ones. An exact verdict therefore outranks the number.
- One wrong array was left after that, and had nothing to do with doubt. A second create showed its empty array in place of the record's items, although the server only adds a second create's items. It now shows so too.
- A new child had once shown without its parent, and we looked for the cause in this code. [A random test](../js/client/test/orphans.test.ts) found none in 6,000 histories. At `98974d5c`, where it had been seen, the same test fails after 155. So it had been fixed since.
