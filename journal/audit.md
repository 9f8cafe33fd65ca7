# The audit

**Decision.** Check the promises a second time, with a driver that is written from the documents alone and shares no code with the system. Repeat it after
every batch of fixes, each time by somebody who did not write them. Up to `6e4d8ea` it made 19 findings. Only two of them came from the main run under faults. The rest came from taking a sentence of the documents literally, and trying it.

This entry covers the audit up to that commit, and [the second audit](second-audit.md) covers the newer features. It uses some words of its time: a *waiver* is an unsafe recovery (`cluster abandon`), a *patrol* is the checksum scrub,
and a replica that is *condemned* has been marked for rebuilding.

## The problem

The fault suite was written beside the system, shares its compiled schema, and drives
the Go client. A misreading that both share would pass it. So somebody who had not read the code listed
[what the requirements and the documents promise](#what-is-promised), and wrote [a second driver](../lab/audit) from those alone. They read code
only to follow up a finding.

## How it judges

Devices are the built TypeScript SDK on SQLite, one process each. Back offices use HTTP. Each writes down
every edit before making it, and every verdict and read. They work on six records a space, in a museum's
schema of six versions that uses every step and type. Each change to the catalog races a fault.

| To know the order of edits | |
|---|---|
| Search for one, as a linearizability checker does | Not tried: offline devices leave thousands of edits concurrent |
| Give each field one writer | Not tried: versions would never meet in a field, which is the point |
| **Take the log as a claim, and test it** | Chosen. Only the order and each edit's tag are taken from it. What was written comes from the clients |

Every edit also writes its own tag to a record, in the same transaction. So each view says which edits it
holds, and must *equal* a hand-written model after just those edits, offline and with pending edits too. An
edit counts as known from its verdict, from the first read that shows it, or from when a later edit of its
device is known. A read that begins after that must hold it, which covers order across shards.

## Findings

1. **An insertion was rejected because of an item that it never meant to touch.** It happened once in 82,710
   edits. Two devices that inserted at one place in a list made equal positions. To go between those two, a
   third insertion had to move one. If somebody had deleted that one meanwhile, the whole edit was rejected
   as `record_deleted`. *Fixed:* a device takes a random part of the gap. `recovery` has the case.

   A second way to it happened once in 91,263 edits. A device appended X and Y, which had no positions, and while
   they were pending inserted between them. That had to give X a position. If X's own edit was rejected, or X was
   applied unheard and then deleted, the insertion was rejected too. *Fixed:* [a device places its appends](drafts.md#positions).
   The other cure, letting a move of a missing item do nothing, would have changed the rules for verdicts.
   A third way, once in 61,762 edits, made us [change them after all](drafts.md#positions).
2. Neither the HTTP page nor the SDK's said that a space must be named `group:name`. *Added.*
3. The security page said that a token writes only at versions that are not retired. An edit may name a
   retired one. *Corrected.*
4. The cluster page said that devices are not told of `cluster abandon`, and the operations page that they
   are. They are. *Corrected.*
5. **A node with no auth is open to web pages.** It refuses HTTP from a foreign origin, but accepts that origin's
   WebSocket, where it asks for no token. It also takes any `Host`. The HTTP page said that it takes only pages from
   loopback. *The socket now has the same rule, with a test. A node on loopback has since come to refuse a foreign `Host`.*
6. Restoring a backup into a cluster that was already restored from it reports success, and leaves later edits in
   place. *It now fails, and says why.*
7. No page said that a busy node holds changes for a second, or that replicas are compared. Some had the old time for an
   election, left `cluster abandon` out of what changes the epoch, or forgot that certificates need a clock. An id
   that is too long is `invalid`, where the promises implied `too_large`. *Corrected.*
8. **Steered devices that reconnected during an election never followed a leader again.** A node watched only the devices that
   came while it led. Of 30 devices, 5 were astray 15 s after the leader was killed, and 14 in a second run; after SIGTERM,
   none. Nothing was lost. *Fixed:* it watches any device that names a home. Both runs then left none, and `nodes` has the case.
9. **There is a third way to finding 1.** A device made a label at version 2, where labels are a collection and have no
   position. With that still pending it was upgraded to version 6, and inserted a label behind it, which had to give the first a
   position. The first had been applied unheard and then deleted, so the insertion was rejected as `record_deleted`, and stayed with the app.
   It happened once, with seed 7307 on five nodes. The SDK's page had this exception, but the app changed
   nothing that was deleted, so the checker did not excuse it. *Fixed in `ffa042b`:* [such a position is dropped](drafts.md#positions).
   The checker is unchanged, and `positions` has the case.
10. **That fix changes a verdict across an upgrade.** Each replica decides an edit when it applies the Raft log. `ffa042b` changed
    the rule, but neither the number of the protocol between nodes nor that of the data directory. It takes an older build and
    an edit with a position to drop; one build alone is not affected. From `0dd6b22`, by hand:

    | | First answer | Then |
    |---|---|---|
    | A lone node is killed, and started on the new build | Rejected | Applied |
    | The same, but stopped with SIGTERM | Rejected | Rejected |
    | Of three nodes, the followers are upgraded, and the leader stops | Rejected | Applied |
    | Only the leader is upgraded, and it stops | Applied | **Rejected, and the write is gone** |

    *Fixed by `65b009d`:* an old command keeps the old rule, and both numbers rose. From `0dd6b22`, a killed lone node kept its verdict five times
    in five. One of three that was upgraded alone was refused, and all three kept the verdict once they were upgraded together.
    What remains is `ffa042b` itself, which wrote the old command under the new rule. Killed and started on `65b009d`, it turned an applied edit
    into a rejected one three times in five. Do not upgrade a data directory that it wrote.
11. **The table of upgrades on the operations page was wrong in two rows.** It said that an older device protocol is served, and protocol 1 is
    refused. It gave the protocol between nodes as 4, which is now 5. Whoever trusted it would upgrade from `8aa8ce6` one node at a time, and
    the first would be refused. Nothing is lost. *Corrected.*
12. **An honest cursor at the log's floor gets 410 `trimmed`,** though every edit after it is still there. The HTTP page promised that only
    once the log is trimmed *past* it. It is done on purpose, since `a2d17b9`: the change at the floor is gone, so its time cannot be compared.
    The caller reads the records again, and nothing is lost. *Corrected:* the pages now say *through*.
13. **A lone node with one bad bit in a record stops within a second of every start, with no request at all.** The cluster page says that it
    goes on until a request needs that block. It logs the file, meets the block again 0.4 s later, and stops. So its sound shards cannot
    be served or backed up. An idle node stopped in 15 starts of 15. *Fixed in `95a6f37`.*
14. **A read with no cursor can get 410 `restored`** if it is waiting while `cluster abandon` begins an epoch. The pages give that answer only to
    a cursor. It came once in each of three runs of four, and on `7678c0c` too. Nothing was lost. *Fixed in `7e39a69`,* which has no test of its own.
15. **One bad bit counts as two rebuilds.** The replica is condemned twice, 0.1 s apart, and takes one snapshot. `rebuilds_total` is 2. *Fixed in `95a6f37`.*
16. **The exception to P6 after an `embed` goes against the requirements,** which say that a device *always* reads its own acknowledged edits. That a
    version with only the list does not show an orphan is within them, since it cannot represent one. But let a later version extract the orphan's photos into a
    collection. A device on it can create a photo for the orphan, get `applied`, and never read it, pending or acknowledged, though its version can
    represent that record. Nothing is lost. The exception is also narrower than the behaviour: it names neither P2, nor a write to the orphan's own fields, nor an
    orphan that a device made before its upgrade. And `migrate check` gives no warning: it printed an orphan as its example, with an `after` that no read shows.
    *Fixed in `0ca3f56`:* a record of a collection is shown, and the exception is reworded. `migrate check` was not changed.
17. **A `cluster abandon` that reported success left the cluster waiting for an operator.** Two disks of three were emptied, and the command was given as soon as both
    nodes answered `/healthz`. Both then said for the rest of 90 s that a quorum had lost their data. It happened in one of the two cases of `damage` that do this.
    The likely cause is from reading, since the probe deletes its logs: `Abandon` sends the waiver to each node once, and ignores a failure. A node that has just started
    can miss it, as a call fails at once for 100 ms after a failed dial. No wrong answer was seen, but the last checks of that case were not reached.
    *Fixed in `69e357b`:* a node that was not reached is tried again for ten seconds. That brought findings 18 and 19.
18. **An older waiver can replace a newer one.** With two nodes of three down, `cluster abandon` was given with no address, and a second later with one. The other
    node was then started. Both waivers are repeated, and it keeps whichever it hears last. In 1 try of 12 it went on waiting for the node that was named.
    No answer was wrong. *Fixed in `f2f7946`:* the waiver that ends later is kept.
19. **A `cluster abandon` 16 s after another lost an acknowledged edit, and began no new epoch.** It was sent to a node that had been started 8 s after the first, and whose
    own ten seconds had not ended, so it counted as a repeat. Between the two, that node was paused, an edit was acknowledged, and the other two disks were emptied.
    The operator had accepted the loss, but devices are not told of it. The same steps before `69e357b` begin a new epoch.
    *Fixed in `f2f7946`:* a node that hears late gets only what is left of the ten seconds.

Of 46 guesses at how to write a step, 40 meant what was intended. Five were refused, each with a line that
said how to fix it: `fields` for `from`, an unlisted `fallback`, an array with no `of`, and twice an int mixed
with a double. The last is a trap, though as documented: `into: jobs.name` on a `merge` makes
`jobs.jobs.name`, since a target is relative.

## Where the driver was wrong

Its first runs failed for faults of its own. Each was put right in the checker, and the *same record* was
checked again.

- It expected an update that changes nothing to be sent, and so to be rejected if its record was deleted.
  The SDK's page says that it is left out.
- It judged a device's pending edits as the server would. The protocol says that a device just folds them
  over what it has, and drops a rejected one when it passes its place in the log. At first such reads were
  excused, about 360 a run. Now they are modelled, and none is.

Somebody who had not written these corrections checked them. The first is exact: the workload never assigns the
value shown, so only an update with no fields is idle, and it must then be applied. The second was too loose. It let
a device hide any pending edit that was *later* rejected, even offline. Now the device must hold the grounds
first (`probes/checker.test.js`). The plan had also gone from three nodes to five, with a shorter `--dead-after` and
shorter calms. That adds moving replicas, but only on three does every fault touch every shard, so `make audit` runs both.

Every short run spoils its own record in ten ways, such as a lost edit, a stale read and a wrong lens that
outlives its amendment, and the checker must catch each.

Several *probes*, the driver's single cases, were wrong at first too.

| Probe | What was wrong | What we did |
|---|---|---|
| Steering | It wrote to a collection that versions 2 and 3 lack, and waited for an app on a withdrawn version to say `synced`. With three devices it could also pass by luck | Corrected it, and [added cases](fault-testing.md#changes-to-the-tests-checked) with 24 devices and with a slow election |
| All that launch devices | Devices launched together shared one generated file, and one imported it half written. That failed and hung one probe of 112 on `ffa042b` | Each launch has its own file. With that one change all 112 passed |
| `leaders` | It gave up after two minutes. Its 36 writers made 390 requests a second, and nothing is promised below 600 on three nodes | It has 150 writers and a cheaper client, and waits for the same thing for as long. It made 1,000 requests a second on eight cores that were 93% busy. It still fails on a machine too slow for that rate |
| A snapshot that the log outruns | Its space was 10 MB, about what the sockets' buffers hold, so it ended too soon | The space is 40 MB, and is read three times as fast |
| `damage` | In one case its devices wrote after they were closed. Findings 14 and 15 also hid its checks for lost edits | It stops the devices first, and makes its assertions in another order. No demand, limit or workload changed |

### Three failures on a busy machine

| What | The cause | What changed |
|---|---|---|
| The oracle did not finish a full run in seven minutes | One read took 570 s. Its device had 2,865 edits of its own in a row, and the oracle tried 2,073 counts of how many were logged, upward from none, replaying all of them each time. A first profile blamed a string search, and replacing that gained nothing | The search starts from the verdicts that the device had, and goes both ways. That record is checked in 35 s. A read must match just as exactly |
| `arrivals` saw a device connect three times | A bug in the SDK. The node sent `moved` and closed the socket while the device was still storing earlier frames. The device took that for silence, dropped what it had not stored, and returned to the same node | The SDK stops watching for silence once the socket has closed. On two busy cores the probe failed 5 times in 6 before, and passed 6 in 6 after |
| `leaders` gave up | Leaders stay put while most nodes are under a quarter idle, and the probe's nodes share one machine with the other probes. It failed twice more with the machine mostly under 25% idle. A build without that rule passed at 1% idle | The probe runs alone, and prints how idle the machine was. It still fails on a machine that something else saturates. We kept the rule, since moving a leader gains nothing when no node has time to spare |

## Two promises that changed

A second reader checked each replaced probe.

**A cursor at the floor of a trimmed log (finding 12).** We narrowed the promise by one position, and left the system alone. A build that serves that cursor also serves one from a lost history, which is a
wrong answer. To keep both promises, a space would have to store the time of the change at its floor. The requirements ask for a resumable stream and let logs be trimmed, and the caller is told and loses nothing.
The probe (`7d335d2`) now demands 410 at or before the floor, and 200 after it. It fails, on one node and on three, for a build that errs by one position either way.
One cursor at the floor does get 200: the `oldest` of a 410, which has no time. That was tried by hand, and no probe has it.

**The children of an orphan (finding 16).** Here we changed the system. The probe (`65076fc`) keeps every old demand, except that two which required a photo to be hidden now require it to be shown. It compares the whole of version 3 from the writer, a new device and HTTP, with the photos pending,
acknowledged, adopted, and hidden by a deleted ancestor. It fails on the binary of `6adb341`.

## Could the probes fail?

We ran new probes against the build from before the change that they test.

| Probe | On the older build | On the newer |
|---|---|---|
| Promises 56 to 63 | A probe for each fails on `70e0ce0`. Those for 55 pass there too | They pass on `0dd6b22` |
| `positions` | Every case fails on `0dd6b22` | They pass on `ffa042b` |
| Heap held for a subject that reads nothing | 348 MiB on `8aa8ce6` | 148 and 154 MiB on `f7ea5f5` |
| Of a busy group's 80 backlogs, those decided before another group's, which came last | 80 | 5 and 14 |
| Protocol 1, lost migrations, and lost cursors | They fail | They pass |
| `arrivals` | It fails on `7678c0c` | On `c8a2e43`, 18 devices with 2,000 edits each were moved within 7.4 s of being idle |

In `leaders`, about 1,100 commands a second went to the three shards of one node. Each node led one of them, and had its devices, after 66 and 69 s.

The same question showed that **one of the system's own tests missed its bug half the time.** Without its fix, `TestDamageAmongTrimmedEntriesIsFoundAtOpen` passed 97 times in 200,
because it damaged whichever of two tables a map listed first. With the names sorted, it failed 200 times in 200 without the fix. With the fix it passed 162 times in 162, at about 4 s each, until Go's limit of ten minutes ended the run.

## Trials of damage and recovery

**Can a start call a sound log damaged?** `8d3d718` checks every block of the Raft log at a start. These trials, which were not kept, found no false alarm.

| | Cases | Called damaged |
|---|---|---|
| An empty store, opened three times | 1 | 0 |
| Power lost before each write of 24 flushes and 2 compactions, keeping none, half or all of what was not synced | 426 | 0 |
| A compaction deletes every table before each operation of the check, on a real file system | 38 | 0 |
| `EIO` or `EMFILE` at each operation of a start | 267, of which 101 in the check | 0 |
| The disk is full from each write of a start on | 16 | 0 |

After each error the store opened whole. In six cases of the last row the start had not returned after 2 s, as also happens without the check.
Two trials were wrong at first. A compaction left to itself never met the check in 64 starts, so it was forced. And Pebble panics on purpose
if a directory cannot be synced, so that one error is left out. A reading of `7678c0c` noted that one failed read sets aside a store's healthy shards with the damaged one. The store is renamed, and kept until the next such event.

**Damage under load.** `damage` has a load of its own: 12 HTTP writers, each with a reader, and 3 devices. It ran twice on `c8a2e43`.

| Case | First run | Second run | On `7678c0c` |
|---|---|---|---|
| One bad bit | **Finding 15** | **Finding 15** | Two rebuilds and two snapshots |
| The same, and killed on finding it | Passed | Passed | Not run |
| One bad bit, beside an empty disk | Passed | Passed | Passed |
| Every file of the state spoiled, beside an empty disk | Passed | Passed | Passed |
| One bad bit, beside an abandoned node | **Finding 14** | **Finding 14** | Finding 14 |
| Every file spoiled, beside an abandoned node | Passed | **Finding 14** | Passed |
| A log that nobody can take | Failed by its own fault: its devices wrote after they were closed | Passed | No `log.abandoned` |
| A lone node | **Finding 13** | **Finding 13** | Failed likewise |

In the second run the first six cases checked 53,206 HTTP edits and nearly as many reads. No acknowledged edit was lost, and no read was stale. Finding 13 was followed up by hand, on nine lone nodes.
This load checks less than P2: it does not compare a read with earlier reads, or read devices' views. The main load does both. On `44997a2` the cases for findings 13 to 16 all passed, but finding 14 was a race that came in three runs of four, so two passes are only some evidence.

**Unsafe recovery.** A script, which was not kept, tried these on three nodes with no load. On `e3ac03c`:

| After `cluster abandon` | What happened |
|---|---|
| Two empty nodes start 2 s or 8 s later | Ready in about 5 s, with the data. An old cursor gets `restored`. Before the fix, after 2 s, they still waited 20 s later |
| They start 15 s later | They wait, and requests get 503, until the command is repeated |
| They hear the waiver, and are emptied again | They wait |
| A node that was named returns with its old disk | It stops, and says why |
| A node that was not named does | It serves every edit. An old cursor gets `restored` |
| A second command, with an address | **Finding 18** |
| A second loss and command, after 16 s, at a node that heard late | **Finding 19** |

And on `6e4d8ea`, after the fixes. `make audit` has no case for finding 18 or 19.

| Case | Tries | What happened in each |
|---|---|---|
| Finding 18 | 24 | Ready within 2.4 s, with the data. In 12 the node heard the older waiver last |
| Finding 19 | 2 | The second command began a new epoch |
| The same, with the late node paused rather than down (a new case) | 3 | A new epoch, and an old cursor got `restored` |
| Two empty nodes start 2 s after the command, or 8 s | 2, and 1 | Ready within 3.6 s, with the data. An old cursor got `restored` |

## Every run

Each full run has 17 faults on nodes, and kills devices 45 to 91 times. All ran on 3 to 20 cores of a busy shared machine, at load averages of up to 146. No failed run was repeated on the same commit.
A seed does not fix the scheduling, and findings 1 and 9 were rare, so it is their probes that show the fixes, and not a clean run. No run mixes builds, and nobody checked that a run reached the code which had just changed.

| Commit | Nodes | Seed | Edits | Rejected | Reads | Violations |
|---|---|---|---|---|---|---|
| The first build | 3 | 1 | 99,517 | 3,666 | 16,008 | 0 |
|  | 5 | 1 | 82,710 | 3,750 | 12,465 | 1: finding 1 |
| With the first fix for finding 1 | 5 | 1 | 87,574 | 3,662 | 13,859 | 0 |
| A later build | 5 | 1 | 91,263 | 3,179 | 15,243 | 1: finding 1, the second way |
| With both fixes, and the stricter checker | 3 | 1 | 89,633 | 3,696 | 14,144 | 0 |
|  | 5 | 1 | 97,271 | 3,429 | 16,578 | 0 |
| `f6fe40d` | 3 | 1 | 76,796 | 3,304 | 11,166 | 0 |
|  | 5 | 1 | 65,798 | 3,278 | 7,847 | 0 |
|  | 3 | 8101 | 75,485 | 2,627 | 11,012 | 0 |
|  | 5 | 8101 | 93,793 | 2,469 | 15,614 | 0 |
|  | 3 | 8102 | 66,040 | 2,738 | 8,001 | 0 |
|  | 5 | 8102 | 81,787 | 2,536 | 12,316 | 0 |
|  | 5, with `SHAPESHIFT_FAN_OUT=1` | 8103 | 64,523 | 3,054 | 8,195 | 0 |
| `3b1e0a9` | 3 | 1 | 90,714 | 3,483 | 14,390 | 0 |
|  | 5 | 1 | 100,599 | 3,478 | 17,431 | 0 |
|  | 3 | 9203 | 83,840 | 2,701 | 13,703 | 0 |
|  | 5 | 9203 | 87,937 | 2,617 | 15,299 | 0 |
| `d394a1c` | 3 | 1 | 62,824 | 2,556 | 7,752 | 0 |
|  | 5 | 1 | 65,764 | 2,800 | 7,841 | 0 |
|  | 5, steered | 7301 | 67,964 | 2,238 | 8,892 | 0 |
|  | 3, steered | 7302 | 60,425 | 2,636 | 7,417 | 0 |
|  | 5 | 7303 | 65,351 | 2,373 | 8,719 | 0 |
|  | 3 | 7304 | 72,321 | 2,917 | 9,635 | 0 |
|  | 3, steered | 7305 | 68,602 | 2,613 | 8,935 | 0 |
| `0dd6b22`, which fixes finding 8 | 3 | 1 | 64,486 | 3,320 | 7,683 | 0 |
|  | 5 | 1 | 64,543 | 3,211 | 7,430 | 0 |
|  | 5, steered | 1 | 67,545 | 3,120 | 8,779 | 0 |
|  | 3, steered | 7306 | 67,749 | 3,190 | 8,520 | 0 |
|  | 5 | 7307 | 61,762 | 2,681 | 6,896 | **1: finding 9** |
|  | 3 | 7308 | 66,662 | 2,780 | 8,265 | 0 |
| `ffa042b` | 3 | 1 | 60,196 | 2,945 | 6,763 | 0 |
|  | 5 | 1 | 62,949 | 3,183 | 7,135 | 0 |
|  | 5, steered | 1 | 51,408 | 2,733 | 5,157 | 0 |
|  | 5, steered | 7301 | 62,198 | 2,542 | 7,264 | 0 |
|  | 3, steered | 7302 | 54,333 | 2,324 | 6,122 | 0 |
|  | 5 | 7303 | 47,541 | 2,704 | 4,425 | 0 |
|  | 3 | 7304 | 44,376 | 2,361 | 4,196 | 0 |
|  | 3, steered | 7305 | 56,398 | 2,509 | 6,473 | 0 |
|  | 3, steered | 7306 | 48,925 | 2,090 | 5,492 | 0 |
|  | 5 | 7307 | 52,947 | 2,732 | 5,183 | 0 |
|  | 3 | 7308 | 61,803 | 2,577 | 7,247 | 0 |
|  | 5, steered | 5501 | 60,694 | 2,989 | 6,981 | 0 |
|  | 3 | 5502 | 64,871 | 2,604 | 8,099 | 0 |
|  | 5 | 5503 | 68,677 | 2,567 | 8,586 | 0 |
| `65b009d`, which fixes finding 10 | 3 | 1 | 42,021 | 2,020 | 3,706 | 0 |
|  | 5 | 1 | 43,693 | 2,202 | 3,783 | 0 |
|  | 5, steered | 1 | 41,339 | 1,798 | 3,692 | 0 |
|  | 5 | 7307 | 40,721 | 1,993 | 3,442 | 0 |
|  | 5, steered | 5501 | 57,690 | 3,648 | 5,932 | 0 |
|  | 3 | 5502 | 52,863 | 2,309 | 5,577 | 0 |
|  | 5 | 5503 | 82,883 | 2,893 | 12,443 | 0 |
| `1d6268c` | 3 | 1 | 46,521 | 2,263 | 4,202 | 0 |
|  | 5, steered | 1 | 48,188 | 2,669 | 4,119 | 0 |
|  | 5 | 1 | 62,909 | 3,209 | 7,201 | 0 |
| `f7ea5f5` | 3 | 1 | 65,772 | 3,033 | 8,102 | 0 |
|  | 5 | 1 | 70,963 | 3,067 | 9,521 | 0 |
|  | 5, steered | 1 | 74,639 | 3,466 | 10,523 | 0 |
|  | 3, compressed | 6601 | 80,451 | 2,563 | 11,711 | 0 |
|  | 5, steered, compressed | 6602 | 66,004 | 1,681 | 9,312 | 0 |
|  | 3, steered | 6603 | 74,509 | 3,085 | 9,458 | 0 |
|  | 5 | 6604 | 74,496 | 3,675 | 9,700 | 0 |
|  | 3 | 6605 | 66,554 | 3,581 | 8,429 | 0 |
|  | 5, steered | 6606 | 87,562 | 3,137 | 14,188 | 0 |
| `8d3d718` | 3 | 1 | 61,106 | 2,915 | 7,075 | 0 |
|  | 5 | 1 | 64,013 | 3,147 | 7,589 | 0 |
|  | 5, steered | 1 | 74,286 | 3,130 | 11,012 | 0 |
|  | 3, steered, compressed | 9701 | 61,867 | 2,857 | 7,517 | 0 |
|  | 5 | 9702 | 68,720 | 3,180 | 8,596 | 0 |
| `734110b` | 3 | 1 | 64,098 | 3,625 | 7,238 | 0 |
|  | 5 | 1 | 62,101 | 2,946 | 6,928 | 0 |
|  | 5, steered | 1 | 61,552 | 3,240 | 7,234 | 0 |
| `734110b`, again | 3 | 1 | 79,709 | 3,140 | 12,198 | 0 |
|  | 5 | 1 | 112,917 | 4,851 | 15,829 | 0 |
|  | 5, steered | 1 | 77,119 | 3,373 | 11,107 | 0 |
| The same, with [a stall fixed](review.md#a-review-of-the-lent-log) | 3 | 1 | 71,876 | 3,333 | 9,601 | 0 |
|  | 5 | 1 | 82,294 | 3,456 | 12,906 | 0 |
|  | 5, steered | 1 | 85,983 | 3,533 | 13,454 | 0 |
| `dd7b53f` | 3 | 7701 | 73,977 |  |  | 0 |
|  | 5 | 7701 | 83,495 |  |  | 0 |
|  | 5, steered | 7701 | 82,820 |  |  | 0 |
| `7678c0c` | 3 | 8802 | 79,349 |  |  | 0 |
|  | 5 | 8802 | 87,858 |  |  | 0 |
|  | 5, steered | 8802 | 83,852 |  |  | 0 |
| `c8a2e43` | 3 | 9101 | 87,928 | 2,479 | 14,699 | 0 |
|  | 5 | 9101 | 95,740 | 2,548 | 17,302 | 0 |
|  | 5, steered | 9101 | 94,497 | 2,959 | 16,732 | 0 |
| `44997a2` | 3 | 9101 | 63,547 | 2,531 | 7,845 | 0 |
|  | 5 | 9101 | 65,503 | 2,510 | 8,761 | 0 |
|  | 5, steered | 9101 | 66,684 | 2,207 | 8,552 | 0 |
| `e3ac03c` | 3 | 9101 | 83,475 | 2,627 | 13,372 | 0 |
|  | 5 | 9101 | 92,619 | 2,571 | 16,084 | 0 |
|  | 5, steered | 9101 | 89,790 | 2,278 | 16,002 | 0 |
| `6e4d8ea` | 3 | 9101 | 80,942 | 2,348 | 13,099 | 0 |
|  | 5 | 9101 | 88,271 | 2,557 | 15,156 | 0 |
|  | 5, steered | 9101 | 89,771 | 2,280 | 15,724 | 0 |

Short runs on three nodes with seeds 1 to 4 had no violation. Every short run since has caught all ten of its own spoiled records. On `f6fe40d` the fault suite also caught all seven planted bugs.

| Commit | Probes | Failed |
|---|---|---|
| `f6fe40d`, `3b1e0a9` | 90 | None. By hand, `/v1/sync` got 403 from `https://evil.example`, `null` and `http://localhost.evil.example`, and 101 from a loopback origin or none. A foreign origin with a matching `Host` still got 101 then |
| `d394a1c` | 105 | Two, for finding 8. The other 103 passed |
| `0dd6b22` | 105 | None |
| `ffa042b` | 112 | One, by the probes' own fault |
| `65b009d`; `1d6268c`, with the probes of `5320a43` | 113 | None |
| `f7ea5f5` | 136 | Four, all for finding 12 |
| `8d3d718`, `734110b`, `dd7b53f`, `7678c0c`, `c8a2e43` | 134 | None, apart from the new `damage` above |
| `44997a2` | 160 | One, for finding 17 |
| `e3ac03c`, `6e4d8ea` | 160 | None |

## What is promised

*Load* is the run under faults, and a name in `code` is a file in `lab/audit/probes`.

| | The requirements, and [the promises](../docs/promises.md) | Checked by |
|---|---|---|
| 1 | P1: an acknowledged edit survives | Load |
| 2 | P2: later reads show it at every version; reads are linearizable; no view goes back | Load |
| 3 | P3: one verdict, unchanging, with a reason; applied once or with no effect | Load, `interface` |
| 4 | Only the listed grounds reject. A lens, a lost answer or an expired token never does | Load, `hostile`, `positions`. **Findings 1 and 9** |
| 5 | A rejected edit is kept until dismissed or retried | Load, `stories`. Not dismissal |
| 6 | P4: hidden fields, item fields, unheard-of items and tails are preserved | Load, `stories` |
| 7 | P5: a device's order holds across spaces, shards, restarts and upgrades | Load |
| 8 | P6: a device reads its own edits, pending or acknowledged | Load |
| 9 | P7, P8: all converge, new devices too, on translations of one state | Load |
| 10 | P9: a retired device is told, keeps its edits, and delivers them under their version | Load, `stories` |
| 11 | P10: all this across publish, amend and rollback; an amendment repairs every view | Load, `interface` |
| 12 | P11: the log has each edit's version, and the migrations | Load, `interface` |
| 13 | P12: both devices learn of an overwrite, and the history has the value | `stories`, `recovery`. Not under faults |
| 13a | P15: a write leaves alone the parts that its author did not change | Load. Not the rules `text`, `sum` and `set` |
| | **The fault model** | |
| 14 | Nodes killed (one or all), stopped, paused or cut off; replicas rebuilt after `--dead-after` | Load |
| 15 | One disk emptied, old or damaged; it catches up before it answers | Load |
| 16 | A device killed at any moment, or put back to a copy | Load |
| 17 | Power loss, failed syncs, full disks, wrong clocks, a device out of storage | No: the public surface has no way to cause them |
| 18 | Zones, more replicas, adding and removing nodes | `remove` and `add` by hand, with no load. The rest is left to the cluster's tests |
| 19 | Fernhollow's scale: 180,000 devices, 40,000 edits a second, its three incidents | No: [the fleet](../lab/fleet.md) measures it. Here, only their shape and a backlog of 10,000 |
| | **Migrations** | |
| 20 | Every step and type means what the guide and the specification say | Load, `stories` |
| 21 | Files are YAML or JSON, and steps can be written in the obvious ways | `authors` |
| 22 | A wrong file is refused with a reason and changes nothing; of two racing, one wins | `authors` |
| 23 | Commands are safe to repeat, and exit non-zero on failure | Load, `interface` |
| 24 | A lens that fails shows null, and other versions keep the value | Load, `stories`. Not the untranslated marks |
| 25 | The whole subset of CEL, the same on server and device | No: only the museum's expressions. The vectors cover the rest |
| 26 | The figures of `check`, `impact`, `review` and `status` | By hand, on one record and 20 devices |
| | **The command line and HTTP** | |
| 27 | `dev`: ports, directories, pid files, SIGTERM, bringing nodes back | `interface` |
| 28 | `gen`, `log`, `export`, `token keygen`, `fleet run` and `fleet check` | Load, `interface`, `recovery` |
| 29 | Numbers: repeats, 409 with the next, 426, an edit's own version | Load, `interface` |
| 30 | Records, pages, history, and a stream that resumes on any node or says 410 | Load, `interface`, `recovery` |
| 31 | Errors are problem documents; awkward values come back as written | `interface`, `hostile` |
| 32 | A token gets what it names and no more | `hostile`. **Finding 3** |
| 33 | A backup restores, devices are told, and pending edits survive it | `recovery`. Not under load |
| 34 | `cluster abandon` tells devices, and HTTP cursors | By hand. **Finding 4**. `damage` uses the command: **finding 17**. A waiver for a late node, by hand: **findings 18 and 19** |
| 35 | TLS, JWKS, CORS, rate limits, the console, `deploy/` | TLS, origins and the HTTP rate by hand. **Finding 5**. Not the rest |
| | **The SDK** | |
| 36 | The outline works; transactions are atomic; upgrades and downgrades need no network | Load, `interface`, `recovery` |
| 37 | Only what changed is written; a failed call queues nothing | Load, `hostile`, `recovery`. **Finding 1** |
| 38 | A trimmed log, `leave`, and two apps on one SQLite file lose nothing | `recovery` |
| 39 | Several users of a device, tabs, IndexedDB, React, the Go client | No: the driver is Node and SQLite, with one user |
| | **Added from the finished documents** | |
| 40 | The README's example, and `make demo` | By hand |
| 41 | Pacing holds others' changes for at most a second, and never a verdict or a sync | Load with `--fan-out 1`. By hand: 1.01 s, against 4 ms for a verdict and 7 ms with a sync |
| 42 | With `--steer`, a device that names a `home` is moved, and syncs | By hand: 10 of 12 moved, on four nodes. Load with `--steer` |
| 43 | A killed leader is replaced at once, and a silent one after a timeout | Load, for the answers. Not the times |
| 44 | Reads are the same whether or not a tail has been folded | Load, which does not control when folding happens |
| 45 | Damaged state is kept as `state.damaged`, and `dev --only` brings the node back whole | By hand |
| 46 | A backup is never overwritten. Restore refuses a damaged one, and a cluster in use | By hand. **Finding 6** |
| 47 | A restore may change the nodes and shards. It keeps verdicts, and undoes later amendments and retirements | By hand, from 3 nodes and 16 shards to 1 and 3 |
| 48 | A lens that is a plain mistake is refused without `--allow-loss` | By hand, with `check` |
| 49 | The limits on the security page | An edit's, a space's name and a request's edits by hand, at the edge. The named constants by reading |
| 50 | `serve` needs auth. Each kind of token reaches only its paths. Metrics name no space or subject | By hand |
| 51 | A replica that a majority contradicts is rebuilt | No: the public surface has no way to cause it |
| 52 | Sizing, upgrades between releases, and what is said of other engines | No |
| 53 | A node with no auth refuses the socket to a foreign page | By hand |
| 54 | The figures on [the performance page](../docs/performance.md) | Read against the runs' reports. Not measured again |
| | **Added from what changed after `70e0ce0`** | |
| 55 | After a restore, no older copy of a device applies an edit twice. A lost edit is applied again if it comes first | `past`, on one node and three. Not under load |
| 56 | If it comes after later ones it is `overtaken`, stays with the app, and is among the space's rejections | `past` |
| 57 | A restore that has finished fails when repeated, after a restart too, and changes nothing | `past` |
| 58 | A lone node on an old disk starts over a device that is ahead or overtaken, counts it, and keeps its pending edits | `past` |
| 59 | A node on loopback with no auth refuses foreign host names | `nodes`. The name in `--public-url` by hand |
| 60 | `--migrations` publishes a lens that loses data, and warns | `nodes` |
| 61 | Steered devices follow a leader that is killed or stopped, and that returns, with every edit applied once and in order | `nodes`, and load with `--steer`. Not the time. **Finding 8** |
| 62 | A snapshot goes on when the log is trimmed past it, and ends exact | `snapshots` |
| 63 | A record of more than 56 MiB comes in pieces | `snapshots` |
| 64 | Older data directories, backups and devices are served. Newer ones are refused, as is a node of another release | By hand, with the binary and SDK of `70e0ce0`, on three nodes. **Finding 10** |
| 65 | A replica trims its log at a start; a leaving voter stays if nothing can replace it | Load restarts replicas and moves them, and judges only the answers |
| 66 | A slow node gives way; compactions are paced; a silent node is left after 5 s | No: the first needs a slow disk, and the others are speeds |
| | **Added from `ffa042b`** | |
| 67 | A position for a deleted or missing item is dropped. The rest is applied and logged, even if there is none | `positions`, from a device and by HTTP. Load, rarely |
| 68 | That edit is still known when it is sent again, and the item does not get the position later | `positions`, across a restart |
| 69 | A field, a parent, a deleted parent or another op still rejects it | `positions` |
| 70 | An upgrade of the nodes, one at a time, keeps P1 and P3 | By hand, from `0dd6b22`. **Finding 10** |
| | **Added from what changed after `8aa8ce6`** | |
| 71 | A device of protocol 1 gets `upgrade_required`, and keeps its queue | `sockets`, with today's SDK and that number in its Hello. **Finding 11** |
| 72 | A lone node starts over, and counts, a device that holds a lost or replaced migration | `cursors` |
| 73 | An HTTP cursor from a lost history gets 410 with any number of replicas, from `changes` even once the log is trimmed | `cursors`, on one node and three. Not the pages of `conflicts` |
| 74 | An honest cursor gets 410 only if the log is trimmed through it | `cursors`, through kills, pauses, and empty and old disks. Load. **Finding 12** |
| 75 | `--compress` is off by default, takes over no context, and changes no answer. Limits count inflated bytes | `sockets`, and load with `--compress`. By hand: the SDK offers it unasked, and sends Hello alone. Not the costs, or the Go client |
| 76 | What waits for one subject's devices is bounded. They are not dropped, and other subjects do not wait | `sockets`, with 160 connections that read nothing for 15 s. Not 1,024, the 90 s, or the kernel's buffers |
| 77 | Groups take turns in a shard, and so do the spaces of each | `sockets`, for groups' backlogs. Not spaces, or pulls |
| 78 | With `--steer`, leaders are spread by traffic, and devices follow with every edit applied once and in order | `leaders`. Not under faults, and not the 30 s or the 15% |
| 79 | A node whose host steals its time gives way | No: the public surface has no way to cause it |
| 80 | A snapshot of a space that is written heavily is exact, also if its leader is killed, or it has to start again | `busy`, with 100,000 edits or more during the download |
| 81 | A device finds in its SQLite file the records, edits and conflicts that it left | `busy`, and load. By hand for a file that the SDK of `8aa8ce6` wrote |
| 82 | The data, cursors and devices of `8aa8ce6` are served after an upgrade. Its nodes are refused | By hand, on one node and three. **Finding 11** |
| 83 | Spaces are folded in order of key; the new figures on the performance page | No: the first cannot be seen from outside, and the others are speeds |
| | **Added from what changed after `7678c0c`** | |
| 84 | A steered device syncs where it arrives, and is moved once it has caught up and has its verdicts | `arrivals`, under load, and load with `--steer`. The 10 s are measured, not demanded |
| 85 | Damage in state that nobody reads is found and its file logged. Only that replica is rebuilt, and the node does not stop | `damage`, under load, also with a kill on finding it. Not the 8 MB/s or the 6 hours. **Finding 15** |
| 86 | A lone node logs such damage, and goes on until a request needs the block | `damage`. **Finding 13** |
| 87 | A replica with damaged state keeps its log for a sound one, beside an empty disk or with the fence waived | `damage`, under load. Not a waiver that runs out. **Finding 14** |
| 88 | If the others need a snapshot it waits for `cluster abandon`, and its entries are kept in `log.abandoned` | `damage`, under load |
| 89 | A draft function that is async, or returns a new object and changes nothing, is `invalid` and queues nothing | `drafts` |
| 90 | An orphan of an `embed` is in no list, but is kept, and shown at other versions. Records of a collection that link to it are shown, pending too | `orphans`. Not under load. **Finding 16** |
| 91 | A contradicted replica is rebuilt even if it restarts first; giving way and handing back; a move that leaves no leader | No: the public surface has no way to cause them |
