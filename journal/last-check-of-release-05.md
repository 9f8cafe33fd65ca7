# The last check of release 0.5

Do the promises hold after the last fix? A model that wrote none of the product recorded what clients sent and got while nodes failed, and checked that record against each promise. Each run was played once, on a new seed.

**In all 23 runs on the final code, they held.** No run found an edit that was lost, doubled or decided out of order, or a wrong final state, and none found a new bug.

**That does not mean that they always hold.** The same runs, on the code just before the last fix, broke P12 once, by a known bug that is still open. And [known issues](../docs/known-issues.md) break most promises outside this load, some of them in silence.
Eleven of their scripts were played on the final code, and all still fail.

The final code is `25570ac54`, which differs from the last fix, `777124e51`, only in documents and tests. The earlier round was on `55a66dfe6`, which we had taken for final. It was played again for that reason, and not because it had failed.
The counts below are of the final round alone.

## The method

Nodes and devices were the product's own programs, unchanged, as separate processes on one machine, with a proxy on every link. Ten runs at a time shared 28 cores with other work, at a load average of 40 to 90, so their latencies prove little.

The main load is an earlier independent tester's, and is not in the repository. It has 16 or 30 devices of the SDK and the Go client, four of them with a part, beside HTTP writers, readers and followers of the feed.
Each run publishes five versions, amends a wrong lens, rolls one back and retires one. It also moves, deletes and erases records, attaches files, and restores its backups at the end.
Each edit stamps its writer's field, so every read says which edits it holds, and the checker works out all its other values from those. The checker uses no code of the product.

We changed it before the runs, and loosened nothing:

- **One allowance was too wide.** The last tester had let a line of the feed repeat its position after an amendment. [The reference](../docs/reference/http.md) does promise such a line, but with no author, no ops, and every collection marked `stale`. The checker passed any line with no author. It now asks for all three, and that each feed has such a mark.
- **P14, P17 and P22 were only printed.** They now have limits: a verdict within 10 s during a long fault, or within a fault of 6 s, and within 15 s of a second restart; 250 ms; and 64 more bytes.
- **P20 was judged on the wire only for hidden fields.** Frames and files are now also searched for records outside the scope, and so are answers over HTTP.
- **P9, P13 and P19 gained checks:** that no retired app syncs, that its edits keep their version, that brief connections deliver every edit, and that a connected part follows unasked.

## The runs

Seeds are 505200 plus the number. Faults are drawn at random, and up to 17 of the main load's did nothing, such as a removal from three nodes.

| | Run | Edits | Faults | Result |
|---|---|---|---|---|
| 1 | The main load, with kills, pauses, cut links, restarts and splits | 8,659 | 20 | Passed |
| 2 | On five nodes, with many queued moves | 8,836 | 16 | Passed |
| 3 | With devices put back to backups, leaving spaces, and polling | 7,189 | 18 | Passed |
| 4 | With rules that refuse and hold, and a search of the nodes' files | 7,650 | 18 | Passed |
| 5 | With disks that hang | 8,505 | 16 | Passed |
| 6 | With full disks | 9,515 | 12 | Passed |
| 7 | Through a rolling upgrade of nodes and apps from 0.4, with one step back | 8,016 | 19 | Passed |
| 8 | With emptied, old and corrupted disks | 8,539 | 16 | Passed |
| 9 | Through an upgrade from 0.4 with all nodes killed | 8,832 | 13 | Passed |
| 10 | On ext4, where each kill drops unsynced writes | 8,152 | 16 | Passed |
| 11 | The rolling upgrade, on slow links, with many queued moves | 8,801 | 12 | Passed |
| 12 | With all 30 devices | 8,659 | 17 | Passed |
| 13, 14 | Restores, to which devices return, without and with moves | 3,401 | 10 restores | Passed |
| 15 | Three tablets of 0.4 with 5,000 records return from a retired version | 9,000 | 2 | Passed |
| 16 | Two hot spaces | 118,110 | 16 | Passed |
| 17 | Figures under a lens that is amended twice | | | Passed |
| 18, 19 | Long faults of one node, and restarts of a second | 11,319 | 17 | Passed |
| 0 | Containment, and the bytes of a part's return | | | Passed |
| 20 | `make scopes`, ten histories | | 2 | Passed |
| 21 | `make promises-hardware` | 6,592 | 8 | Passed |
| 22 | `make promises-clashes-3` | 1,749 | 11 | Passed |

The twelve runs of the main load had 101,353 edits, 156,301 reads, 193 faults and 3,743,084 checks.

In the earlier round, whose seeds were 505100 plus the number, those twelve had 105,905 edits and 179 faults. Of its 23 runs, 21 passed. Run 21 [broke P12](#a-closed-conflict-stays-listed), and run 4 failed [a comparison that is no promise](#a-relaunch-shows-more-than-the-moment-before).

**All 86 spoiled records were caught.** The main checker was shown 34, each spoiled in one way, such as a lost, doubled or reordered edit, a stale read, a missing conflict, a leaked value or an erased one on a disk.
The judge of waits and bytes was shown 6, and runs 21 and 22 showed their own judges 46. One more, of a download, found nothing to spoil in run 21.

## Each promise

_Held_ means that these runs found no violation. The counts are of comparisons in runs 0 to 12, 16, 18 and 19, and many read the same edit. The last column names the chief known issues, as we read them. Those with a star were played on the final code, and failed.

| Promise | In these runs | Known issues that break it outside this load |
|---|---|---|
| P1 Durable | Held, 503,819 checks | [A released edit starts a sum from an outdated value](../lab/open/core/released-edit-starts-a-sum-from-an-outdated-quote.mjs) \*; [a paste wipes a colleague's work](../lab/open/native/paste-wipes-work-that-an-offline-cut-had-not-seen.mjs) \*; [after a restore, a new edit is dropped if 0.4 had used its number](../lab/open/operators/new-edit-is-dropped-if-04-applied-another-under-its-number.mjs); [Kotlin's `create` leaves out nulls](../lab/open/native/kotlin-create-of-an-unheard-id-keeps-what-it-gives-as-null.mjs) |
| P2 Visible | Held, 477,555 | [A moved job shows nowhere during a quarantine](../lab/open/admitted/moved-job-shows-nowhere-while-its-new-space-is-quarantined.mjs) \*; [or between brief downloads](../lab/open/admitted/moving-job-shows-in-neither-space-after-brief-downloads.mjs); [a live query lists a record that has gone](../lab/open/admitted/live-query-lists-a-record-that-has-gone-during-a-catch-up.mjs); [a full browser relaunches without its edits](../lab/open/admitted/full-browser-relaunches-without-its-acknowledged-edits.mjs) |
| P3 One verdict | Held, 770,541 | [After a restore, a retried edit counts twice](../lab/open/operators/retried-edit-counts-twice-if-only-its-moved-job-has-kept-it.mjs) \*; [a rejected move has moved its job](../lab/open/admitted/move-that-an-admin-applies-again-is-rejected-after-its-job-has-moved.mjs); [a `forbidden` edit is retried late](../lab/open/core/edit-is-not-retried-if-its-refusal-is-heard-after-access-returns.mjs) |
| P4 Preserved | Held, 651,165 | [A cut and paste under a node of 0.3 loses hidden values](../lab/open/admitted/cut-and-paste-under-a-node-of-03-loses-a-photo-untold.mjs) |
| P5 Ordered | Held, 309,643 | [A later edit shows without an earlier one while a job moves](../lab/open/admitted/later-edit-shows-without-an-earlier-one-while-a-job-moves.mjs) \* |
| P6 Own reads | Held, 107,110 | [A pending Go edit does not show on a moved job](../lab/open/scopes/go-edit-with-no-copy-does-not-show-on-a-moved-job.mjs) \*; [a new child shows apart from its moved job](../lab/bugs/moving-view.test.js); [a full browser relaunches without its edits](../lab/open/admitted/full-browser-relaunches-without-its-acknowledged-edits.mjs) |
| P7 Converged | Held, 19,450 | None is known |
| P8 One state | Held, 1,450 | [An orphan that is older than an `embed` is hidden with no conflict](../lab/open/admitted/orphan-that-is-older-than-an-embed-is-hidden-untold.mjs) |
| P9 Window | Held, 19,914. That includes 62 relaunches of retired apps | None is known |
| P10 Rollback | Held, 163,430 | [A computed row's id names nothing after an amendment](../lab/open/admitted/program-stores-a-computed-rows-id-from-before-an-amendment.mjs) \*; [a sum that 0.3 left wrong stays wrong](../lab/open/admitted/sum-that-03-left-wrong-stays-wrong.mjs) |
| P11 Log | Held, 95,391 | None is known |
| P12 No quiet overwrite | Held, 26,818. But **broken** in the earlier round, by [a bug that is still open](#a-closed-conflict-stays-listed) | [That notice](../lab/open/core/notice-of-a-total-stays-after-the-next-total-closes-it.mjs) \*; [a paste wipes a colleague's work](../lab/open/native/paste-wipes-work-that-an-offline-cut-had-not-seen.mjs) \*; [a removal after an equal change tells nobody](../lab/open/native/removal-after-an-equal-tick-tells-nobody.mjs); [a client of 0.4 recounts a hidden sum](../lab/open/scopes/sdk-of-04-recounts-a-hidden-sum-untold.mjs); [several needless conflicts](../docs/known-issues.md#forms-moves-and-conflicts) |
| P13 Progress | Held, 2,801, with 2,099 connections that each lasted under a second | [A part's download can start again for ever](../lab/open/scopes/download-of-a-part-starts-again-if-its-jobs-keep-leaving.mjs) \* |
| P14 Available | Held, 34. The longest wait was 4.7 s, and 3.8 s after a second node's restart | [A shard waits for a dead node if another had just been away](two-of-three.md) |
| P15 Same in every version | Held, 143,656 | None is known |
| P16 Work is kept | Held, 2,623: 539 rejected edits and 2,084 files. The 90 days were not exercised | [A file is collected although a device names it](../lab/open/admitted/file-is-collected-although-a-device-that-returned-names-it.mjs); [a file that the SDK of 0.4 copied never arrives](../lab/open/scopes/file-that-the-sdk-of-04-copied-offline-never-arrives.mjs) |
| P17 Contained | Held, 5. The other group's p99 was 39 ms in run 0, and at most 111 ms under four attacks of `make bench-contain`: `moves`, `merges`, `unread` and `packed`. Its others were not run | [A backlog beside a long text](../lab/open/limits/one-backlog-beside-a-long-text-stalls-other-groups.mjs); [edits of thousands of ops, once](../lab/open/limits/edits-of-thousands-of-ops-can-slow-other-groups.mjs) |
| P18 Erased | Held, 4,726, on 48 erasures. Nodes' files were searched in one run, with the hour set to 20 s | [A nearly full node keeps erased values](../lab/open/core/nearly-full-node-keeps-erased-values.mjs) \*; [five more](../docs/known-issues.md#an-erased-value-stays-or-comes-back), in the sink, imports and earlier releases |
| P19 Part | Held, 16,680 | [A part's download can start again for ever](../lab/open/scopes/download-of-a-part-starts-again-if-its-jobs-keep-leaving.mjs) \*; [a moving job shows in neither space](../lab/open/admitted/moving-job-shows-in-neither-space-on-a-scoped-tablet.mjs) |
| P20 Withheld | Held, 120,554, of which 101,757 are frames | [After a restore, a changed app fetches a former job's file](../lab/open/scopes/newcomer-fetches-a-file-of-her-crews-former-job-after-a-restore.mjs) \* |
| P21 No way in | Held, 808, with 352 attempts | By reading, that app can also change such a job |
| P22 Proportion | Held, 7. A return took 232 to 239 bytes beside up to 20,000 other records. One, after restarts, downloaded the scope, as the promise allows | None is known |

The basic requirements, as [the list of promises](../lab/promises/PROMISES.md) words them, rest on those:

| Requirement | In these runs | Broken outside them, as above |
|---|---|---|
| An offline edit of an old version is never lost or corrupted | Held: 19,475 edits of version 1 that reached the feed after its retirement, and the 9,000 of run 15 | P1, P10, and [two counts that 0.1 queued add up](../lab/open/oldest/two-counts-that-01-queued-add-up.mjs) |
| An acknowledged edit survives crashes, and is in every later read | Held, as P1 and P2 | P1, P2 |
| An edit is applied or rejected, and hidden fields are preserved | Held, as P3 and P4 | P3, P4 |
| A device's edits apply in order, and it reads them | Held, as P5 and P6 | P5, P6 |
| Devices converge, on translations of one state | Held, as P7 and P8 | P8 |
| A retired device keeps its edits | Held, as P9 | |
| Edits have their version, and migrations are in the log | Held, as P11 | |
| 180,000 devices on 30 nodes, 14 days offline, 60,000 returns, and a rollback after 10 million edits | **Not exercised** | [A rollback with an amendment overloads a busy cluster](../docs/known-issues.md#something-waits) |

Also not exercised: Kotlin, Swift, browsers, the connectors, `revert`, `cluster abandon`, zones and expiry. The main load has no wrong clocks.

## A closed conflict stays listed

In run 21 of the earlier round, the judge reported "a device's write conflicts with its own". That is [a known bug](bugs/notice-of-a-total-stays-after-the-next-total.md), whose first sighting had kept no data. This run's record fits its cause in each respect.
The device followed two spaces, and the job had moved to a third. There its two typed totals were decided 2 s apart, at positions 554 and 581. The server ends with the conflict of 581 alone, and the device also lists that of 554.
The notice stayed although the job later came back to a space that the device follows. The sum was right, and nobody went untold. The bug's script fails on both commits. On the earlier we also played it without its trigger, and it passed.

## A relaunch shows more than the moment before

The load disconnects a device, waits 300 ms, reads everything, relaunches it offline, and expects the same. In one of the earlier round's 313 relaunches, and none of the final round's 248, four jobs were newer afterwards. The differences were colleagues' changes, of which the four that we looked up had been acknowledged about 2 s earlier.
Nothing went back or was lost, and no promise says that a device stops storing what it has received when it disconnects. The last tester saw the same once.

We think that the SDK was still storing its last messages. Two more runs on the earlier code, with seeds 505131 and 505132, looked at once, after 300 ms and after 2.8 s. In 11 of 284 disconnections the view did change in the first 300 ms, and in none later. All 284 relaunches then showed the same.
So the mechanism exists, but we did not see it outlast 300 ms again, and the cause is not proved. Those two runs passed every check, and are not in the counts.
