# The third audit

Somebody who had read only the documents and the specification checked the newest parts of the system from outside, with the TypeScript SDK and HTTP. It reused
[the second audit](second-audit.md)'s code for starting and breaking nodes, and none of its workloads or checks.

    make audit-third          # SEED=2 makes other choices

A probe that injects faults under load records what it sends and gets back. If it fails, it keeps that recording and prints its path. The probes are in [`lab/audit/second/probes`](../lab/audit/second/probes).

## What it found

No fault made the server lose an acknowledged edit, or give a wrong read. No fault was under way in any of the findings. The table says what the audit saw, and not what has been fixed since.

| | Promise | What happened | Probe |
|---|---|---|---|
| 1 | P1, P15 | After `alter … from` on a field that merges, a write counted twice. A sum was 10, and an old and a new app each added 1 offline. If the old app synced first, every version read 13, with no conflict. A text got the new app's word twice | `recomputed`, `chains` |
| 2 | P16 | Two records named one photo that had not been uploaded yet. One moved to another space, and the other was erased. The upload was then refused as erased, so the record that had moved never got its photo | `erased-files` |
| 3 | [One copy](../docs/reference/moves.md#on-a-device) | A device added a child, offline, to a record that had moved. While that edit was still queued, it showed the child in the old space without its parent, and sometimes in the new space too. If the link dropped just then, that lasted until the next sync | `one-copy` |
| 4 | [Conflicts](../docs/reference/sdk.md#conflicts) | A device was told that its delete conflicted with its own edit. It had edited a record's child in the old space, been relaunched, and deleted the record in the new space while that edit was queued. Nothing was lost | None. It came up in 2 of 453 random stories |
| 5 | P8, P12, P15 | An address was split, and `alter … from` recomputed the address or one part. Two old apps corrected different parts. The newest version kept both corrections, but the old apps lost the first, with no conflict | `recomputed` |
| 6 | P18 | An item was erased while its parent moved back to a space that it had been in, and then on to a third. The erasure answered 200 and named the first two spaces, but the item stayed live in the third. It is a race, seen in one of three runs | `races`, with `SEED=2` |
| 7 | [Text](../docs/migrations.md#when-two-people-change-one-field-merge) | Three people changed neighbouring words. In 2 of 400 records, a word that one had replaced came back, or a word was doubled, with no conflict. No new word was lost | `merges`, with `SEED=2` |

Findings 1 and 5 are fixed: [`alter` with `from` is now a plain convert](beyond-one-record.md). So is finding 3: a device marks the queued edits whose records have left, and hides what they create under a parent that is gone.
To hide every pending child of a missing parent would have been simpler, but would also hide a device's own edits in a space that it has not downloaded.
[The entry on erasure](erasure.md#a-file-that-another-space-still-awaits) has the repairs for findings 2 and 6.

Finding 4 is not fixed. By our reading of `js/client/src/edit/follows.ts`, a delete names every pending launch of its own space, but from another space only the edits to the deleted record itself, and not those to its children.
To find those exactly, each delete would scan the queue. To name every space's launches instead could push the ones that matter out of the 256 that an op may name. Neither was built.

In finding 6, the erasure took its second visit to a space to mean that the record had expired, although the record had come back and left again. A test in `internal/shard/routing` now moves a record between an erasure's reads,
in 14 orders, and fails on the old code every time. [Two more races](erasure.md#what-went-wrong) came to light with it, and are fixed too. A narrower form of one is still among [the known failures](../docs/promises.md#known-failures).
`races` then passed six runs of six, with 884 erasures: three with seed 2, and one each with seeds 1, 3 and 4.

Finding 7 is fixed. Both of its cases came from two punctuation marks side by side, which changed where a word ended. A stronger law then found a second way to double a word, which the audit had seen but taken as specified:
two people move it, or seem to, to different places. That is now a conflict. [The entry on merging](merging.md#a-word-that-was-doubled) has both. The text probe of `merges` passes with seeds 1 to 6.

These two behaviours were surprising, but follow from the specification:

- Ana, offline, changes a field that has a lens, and changes it back. Bo's concurrent write then stays, although hers came later in the log. The conflict from her first write can still name her as the winner.
- A rule that was written for version 1 goes on judging version 1's values after `alter … from`. If version 2 shows the status in lower case, an old app's "DONE" passes a rule against "done", until the rule is published for version 2.

## What is promised, and how it was checked

The faults are: killing one node or all of them, stopping, pausing, cutting off, an empty disk, an old disk, and a kill during a split. Most probes with faults keep only 64 KiB of each log.

| Promise or claim | Probe | Check |
|---|---|---|
| P1, P2, P3, P4, P7, P8. Writes that a shard holds in memory are safe, and its packed index is right | `churn` | Four HTTP callers each own some records, and so know every verdict and read exactly. They create, delete, restore, change parents, move and erase, and read at once from other nodes. It runs on one, three and five nodes, with few ids in memory, and with records expiring. Three devices must end equal to the model |
| A backup has all that was acknowledged before it | `churn` | One is taken straight after the last edit. The restored cluster must equal the model, and go on giving the right verdicts |
| P2, P5, P6, P13. A device shows one copy of a moving record | `chase`, `one-copy` | Eight records move every second, while four devices edit them, sometimes two in one edit. Every view of every device is checked. In one run connections break after 2 to 32 KB |
| P1, P16, P18. A record ends in one space, or is erased from all | `races` | Two moves, two late edits and perhaps an erasure of one record start together |
| P12, P15 | `merges`, `chains`, `recomputed` | Random offline changes to texts, sums, sets and the parts of a split string, at several versions. Both sides must be told of each loss, even by a download after every disk has been replaced in turn |
| P18, for records | `churn`, `races` | No log, rejection or conflict has an erased value, and no file of a node or a device has it as plain bytes |
| P16 and P18, for files | `erased-files` | Twenty ways for a file to belong to an erased record, or to another. Every node is then killed |
| A ticket is only as good as its token | `tickets` | Guesses, parts of a ticket, another subject, and 2,000 other tokens to displace it. Expiry, revocation and the removal of a key must each close its connection, on any node |
| Rules are in force once the command returns | `new-rules` | Rules are replaced again and again, and read fields that were just written or moved. Every verdict is predicted |
| A long result shows the moment of its call | `queries` | 20,000 records are listed, and read only after an edit, a move, an amendment, a sign-out or a close |
| P7, P8, for `join` and `alter … from` | `queries` | After random edits, lists, live queries, HTTP and the feed of all spaces must agree |

P9, P10 and P11 are left to the earlier audits, apart from one amendment. P14 was checked only in that every request got an answer in the end. For P17, one subject made 40,000 records match one
`join`, and read them 50 times at once. The node stayed under 200 MiB. The machine was too busy for any timing to count.

It did not check loss of power, clocks, full disks, TLS, S3, browsers, tabs, the Go client or the sink. The replica scrub reported no mismatch, but reached few spaces in runs this short.

## Where the audit was wrong

- It expected the writes that are held in memory, and the packed index, to be the weakest parts. Over half a million edits under faults found nothing there. The findings came from using two features together, on a healthy cluster.
- `races` first failed with a `gap`, because three of its workers shared one writer's numbers.
- With expiry, the model twice expected too much. `known` leaves out an expired id, as [the guide to imports](../docs/office.md#importing) implies. And an expired item's id stays behind when its parent moves, so
  an edit to it in the new space is rejected as `record_missing`, and not `record_deleted`. The model now allows both, only in the run with expiry.
- `chase` watched only the moving records and their lists, and so missed finding 3. That needed a version in which the children are a collection.
- The first probe of `join` and `alter … from` only compared devices with the server. They share one specification, so they agreed on the wrong answers of findings 1 and 5. Only a model of the right answer found those.
- It took one passing seed of `merges` and `races` as enough. The second seed gave findings 6 and 7, so run several.

## All three audits, repeated after the last fixes

Somebody who had written none of the system or the audits ran each command once at `ed8de51`, four at a time on 18 busy cores. Ten passed, and one failed. The first audit's probe of leaders was left out, since it needs an idle machine.

| Audit | Run | Result |
|---|---|---|
| First | Probes | 159 of 159 passed |
| First | `--short` | No violation in 3,748 edits. It caught 11 of 11 tamperings |
| First | `--seed 1 --nodes 3` | No violation in 62,754 edits |
| First | `--seed 1 --nodes 5` | No violation in 74,720 edits |
| First | `--seed 1 --nodes 5 --steer` | No violation in 73,151 edits |
| Second | Probes, which include the third audit's with seed 1 | 138 of 138 passed |
| Second | `--seed 1 --erase` | Every promise held, in 13,954 edits |
| Second | `--seed 1 --grow --trim --sink` | **Failed**, with 26 needless conflicts on one record, in 16,553 edits. Every other check held |
| Second | `--seed 1 --nodes 5 --steer --sink --erase` | Every promise held, in 17,138 edits |
| Third | `SEED=2` | 28 of 28 passed |
| Third | `SEED=3` | 28 of 28 passed |

### The failure: merged writes were shown as conflicts

Nine devices added 54 items to one ticket's `parts`, an array that version 4 turns into a list. Every version ended with all 54, so nothing was lost. But the last five writes, from two devices that were far behind, were shown as overwriting other people's writes.

We first suspected the limit of 32 merges, but that would have dropped items. We then replayed the 54 writes through `model/lens`, taking their order from the final list and their bases from the devices' reads. The log had been trimmed, so the replay is approximate.
It showed conflicts for four of the same five writes, and for no other. The field then had 29 cells, whose values and bases came to 8.3 KB. With their stamps, that is more than such a small write may store with a conflict, and [a conflict without those cells is always shown](merging.md#conflicts-that-were-none).

The check is right that these conflicts are needless, and the system follows section 7.1 of the specification. [The promises](../docs/promises.md#what-is-not-promised) excuse a merge "with values of over 8 KiB". That covers this case only if the values are added up, since none here reached 1 KB. So it is now among the known failures.

### Files that answered 404

In the second audit's three runs, 57 of 775, none of 912, and 45 of 922 final reads of files answered 404. The check excuses a file whose device was later put back to an old copy, without asking whether the server had confirmed it. So we looked further.
All 102 came from such devices. None was in the file store under any space, and no device had ever downloaded one. The run with none restores no device.

The documents allow this: P16 covers a file once the server has confirmed it, and [a device must wait for `uploaded()`](../docs/reference/files.md#on-a-device) before it is wiped. The recording does not hold confirmations, so we infer from the store that there were none.
The window can be long, because files wait behind edits. One device that edited without pause under faults had uploaded none of its last minute's photos, although many of their edits had been acknowledged.

## After the last two fixes

Two fixes followed that repeat, to [an erasure](erasure.md#a-space-that-is-visited-twice) and to [an unsafe recovery](fence.md#an-unsafe-recovery-that-chose-the-shorter-history). So we ran a part of it again at `291c527`, once, mostly with new seeds.

| Audit | Run | Result |
|---|---|---|
| First | `--seed 2 --nodes 5 --steer` | No violation in 66,540 edits |
| Second | `--seed 2 --erase` | Every promise held |
| Second | `--seed 2 --nodes 5 --steer --sink --erase` | **Failed** P18 once, in 17,660 edits. Every other check held |
| Third | `SEED=1` and `SEED=2` | 28 of 28 passed in each |

The failure was one copy of an erased value in a device's SQLite file. No row of any table had it. It lay among zeros inside a page, so we believe that SQLite had moved that cell while rearranging the page, which `secure_delete` does not cover.
A `VACUUM` after an erasure should remove such copies, but it rewrites the whole file, and we have not tried it. This is among the known failures.
