# The promise check of release 0.1

These were the last results in [the list of promises](../lab/promises/PROMISES.md) before the core was replaced. The numbers are that list's.

## Results

These are for the code of commit 4e60632f. Of the 120 promises, 68 held and 52 are broken. None went unchecked, but D23 and D74 were checked only in part, and B9 and B10 at a smaller scale.

Every part of [the promise check](../lab/promises/README.md) was run once, five at a time and then the outage, on a machine with up to four times as much work as cores. One run failed.

| Part | Seed | Nodes | Faults | Edits | Violations |
| --- | --- | --- | --- | --- | --- |
| The main run | 12001 | 3 | 16 | 4,123 | None that fails the run. But under overload, other groups' p99 was 490 ms, and **P17** allows 250 |
| The main run | 12002 | 5 | 16 | 4,345 | **P17** once. Under overload, that p99 was 436 ms |
| The same with faulty hardware, without the overload | 12003 | 3 | 15 | 3,919 | None |
| Clashes | 12004 | 3 | 14 | 625 | None |
| Clashes | 12005 | 5 | 14 | 672 | None |
| Restores | 12006 | 3 | 12 | 3,123 | None |
| Restores | 12007 | 5 | 12 | 3,429 | None |
| 25 stories, 15 drills and the three events | | | | | None |
| The outage with 60,000 devices | | 6 | 1 | 1,200,000 | None |

With seed 12002, edits of 1 MB took other groups' ack p99 from 56 ms to 309 ms. That matches [the known failure](../docs/promises.md#known-failures) on an overloaded machine.
The overload of seed 12001 began on the same machine just after the 56 ms had been measured, and lasted for all of those edits. So this run cannot say how much of the rise they caused. With seed 12001, the same edits took the p99 from 33 ms to 88 ms.

One fix followed those runs: fd2a4420, for [a create below a parent that has come back](bugs/create-below-a-returned-parent-conflicts-with-its-author.md). It has since been undone, so the product is that of 4e60632f again. With it, clashes (seed 12010, 2,735 edits) and restores (12011, 3,596 edits) had no violation on three nodes. The other parts were not run again.
Those two parts also passed with seeds 12008 and 12009, on [a change to the SDK that has been undone](bugs/delete-above-a-deleted-child-conflicts.md).

The check was then repeated on fd2a4420, which still had that change to the SDK, without the drills, the events and the outage. Each part ran once, all at the same time, and two of the eight failed.
The main run on three nodes (seed 12100, 4,119 edits) broke **P12** with [four needless conflicts of one write](bugs/change-to-an-item-conflicts-with-seed-12100.md).
Clashes on three nodes (12103, 650 edits) had no violation, but [the checker missed one of its own planted faults](bugs/clashes-check-excuses-a-misplaced-item.md).
The main run on five nodes (12101, 4,322 edits), faulty hardware (12102, 3,475), clashes on five nodes (12104, 618), restores on three and five (12105, 2,906; 12106, 2,864) and the 25 stories passed. Under overload, other groups' p99 was 99 and 81 ms.

### Each promise

A promise is _broken_ if one of those runs broke it, or if a line of the README's [known issues](../README.md#known-issues) does, even if this load does not reach it. Each row links to the chief issues, and not to all.
_Held_ means only that these runs saw no violation, and that no known issue is against it. Some bugs show in only one run of five, so a clean one proves little.
The check has no browser, no device that loses power, and no disk that lies about fsync. [The second audit](../lab/audit/second/README.md) is no part of it.
One known issue counts against no promise, since none says that a move will be accepted: [a move can be refused for an id that no app chose](bugs/move-is-refused-for-a-derived-id.md).

| Promises | Result | Evidence |
| --- | --- | --- |
| B1, B6, P1 | **broken** | An old app's late removal of an item with no key [can do nothing](bugs/removal-of-a-wholly-changed-item.md), a late change [can go to a similar item](bugs/late-change-goes-to-a-more-alike-item.md), and a value that repeats another version's pending write [is left out](bugs/repeat-of-another-versions-write-is-left-out.md) |
| B2, P4, P15 | **broken** | A value that is sent back over HTTP with no base, to a record that has moved, [replaces what its version cannot show](bugs/value-is-sent-back-to-a-moved-record.md). So can [a lost addition that is sent again](bugs/disputed-write-overwrites-many.md). A late removal [can be dropped in silence](bugs/stranger-is-misjudged.md) |
| B3, P6, D20 | **broken** | A device can hide its own pending [retry](bugs/forbidden-retry-is-hidden.md), [create](bugs/resent-create-is-hidden-on-a-successor.md) or [edit](bugs/pending-edit-is-hidden-where-a-device-cannot-tell.md). A browser over its quota [lacks applied edits at its next launch](bugs/discarded-edits-are-hidden-until-a-sync.md) |
| B8, P2, D8, D67, D72 | **broken** | Nodes that start alone on empty disks, or on copies from before the cluster grew, [can begin a second history](alone-at-the-start.md) |
| P3, D1, D5, D60 | **broken** | A rejected change [can come along with its item](bugs/rejected-change-comes-from-afar.md). Some valid edits are rejected and kept, such as [a move out of a very busy array](bugs/ordinary-move-meets-the-bound.md) and [a delete in a very large space](bugs/small-edit-is-too-large-for-a-search.md) |
| P10 | **broken** | An amendment may not repair an item that [has moved](bugs/amend-misses-a-moved-item.md) or [has come back](bugs/amend-misses-an-item-whose-cell-has-gone.md) |
| P12, D9 | **broken** | There is no conflict for [two forms in one request](bugs/two-forms-in-a-mixed-request.md), [a correction over a colleague's equal value](bugs/correction-overwrites-the-same-value.md) or [a cleared field that is filled](bugs/clearing-behind-four-writes.md). [A delete can hide a write in silence](bugs/delete-hides-a-write-below-a-restored-record.md). [The wrong loser can be told](bugs/loser-of-an-item-is-forgotten.md), and [some conflicts are needless](bugs/http-writer-conflicts-with-itself.md) |
| P14 | **broken** | A shard waits if [one node dies while another is away](two-of-three.md), if [a command fails just as a voter dies](bugs/refusal-waits-for-a-voter.md), or if [erasures starve its edits during a copy](bugs/erasures-starve-edits-during-a-copy.md) |
| P16, D15 | **broken** | A rejected HTTP edit [can lose its values](bugs/erasure-takes-edit-to-an-earlier-item.md) when another item is erased |
| P17, D86 | **broken** | With seed 12002, edits of 1 MB took other groups' p99 to 309 ms, and the overload took it past 400 ms in both main runs. It is [a known failure](../docs/promises.md#known-failures) on an overloaded machine. No other attack is timed here |
| P18, D53, D54, D56, D57 | **broken** | Erased values can stay in [a slow copy of a shard](bugs/copy-keeps-erased-values.md), [a device's rejected edit](bugs/edit-kept-before-a-remaking-outlives-erasure.md), or [the history of a record that an item has left](bugs/moved-item-outlives-erasure.md), whose erasure then gets 422. [A field of items cannot be erased](bugs/field-of-item-cannot-be-erased.md) |
| D14, D25 | **broken** | `lost.set` [can leave an item in two records](bugs/side-of-an-item-is-kept-by-hand.md), `keep` [can change another item](bugs/moved-item-is-not-recognised.md), and a conflict [can name a hidden collection](bugs/conflict-names-a-hidden-collection.md) |
| D16 | **broken** | On an overloaded machine, [a busy space's stream stalled](bugs/stream-of-a-busy-space-stalls.md) with seed 11608. It skipped no edit |
| D21, D44, D45 | **broken** | Among items with no key, a late change [can reach one that its device had not seen](bugs/keyless-item-is-missed-or-mistaken.md), or double its own. [Two items that have had one id are confused](bugs/namesakes-are-confused.md) |
| D22 | **broken** | A form's second save can add its item twice, from [a copy](bugs/copied-form-doubles-its-item.md) or with [another value](bugs/forms-second-value-doubles-its-item.md). A form [can be saved on a namesake](bugs/copied-form-reaches-a-namesake.md) |
| D24 | **broken** | A retry can [add an item twice](bugs/retried-item-is-doubled-while-its-change-travels.md), [reorder two words](bugs/retried-word-is-passed.md) or, in Go, [undo a later change](bugs/go-retry-does-not-wait.md) |
| D35, D36 | **broken** | Firefox [cannot open a store that has lost a large row's file](bugs/lost-file-stops-firefox.md), and in WebKit [a stopped page holds up the others](bugs/stopped-page-blocks-webkit.md) |
| D41, D43 | **broken** | A truncated sum [can read one unit off](bugs/int-on-top-reads-one-off.md), and the correction of a rejected figure [counts as a difference](bugs/correction-counts-as-a-difference.md) |
| D42 | **broken** | A write after about 3,500 racing ones [is rejected and kept](bugs/endless-chain.md), and changes to two parts of a split [can have a needless conflict](bugs/corrected-edit-conflicts-with-a-bystander.md) |
| D49, D50, D51 | **broken** | Two records with one id can become one, when the first [comes back](bugs/create-merges-with-a-returned-record.md) or [has been forgotten](bugs/successor-of-a-forgotten-record.md). Seed 11551 [ended with an edit on a namesake](bugs/edit-ends-on-a-namesake-with-seed-11551.md). A late edit that links two moved records [can be rejected](bugs/parents-by-different-ways.md), and a retry [can be hidden after two moves](bugs/retry-is-hidden-after-a-restore-and-two-moves.md) |
| D59, D64 | **broken** | A late edit [can have an admin's file erased](bugs/late-edit-erases-an-admins-file.md) |
| D62 | **broken** | A held edit to an array [can stand over its writer's later change](bugs/held-edit-to-an-older-array-is-not-undone.md) |
| D78 | **broken** | After a restore, an HTTP write with a bare position [can change a namesake](bugs/bare-position-hides-a-lost-namesake.md), and a device whose storage takes no write may get no verdicts |
| D85 | **broken** | No forgery is known to work any longer. But a colleague who [rewrites an item with no key](bugs/removal-of-a-wholly-changed-item.md) makes a device's late removal do nothing, and can do that on purpose |
| B10 | held | 60,000 simulated devices on five versions returned over 100 s with 20 edits each, while a node was killed. All had synced within two minutes, and the slowest took 2.8 s. Backlogs and spaces were far smaller than the example company's. In `promises-events`, 2,000 devices with the SDK took 37 s |
| B4, B5, B7, P5, P7, P8, P9, P11, P13 | held | The runs above. P13 also on a slow link whose connections last a tenth more than the minimum |
| D2, D3, D4, D17, D18, D19, D26, D27, D47, D48, D55, D63, D65, D68, D73, D76, D79 | held | The runs above, under faults |
| D6, D7, D10, D11, D12, D13, D28, D29, D30, D31, D32, D33, D34, D37, D38, D39, D40, D46, D52, D58, D61, D69, D70, D71, D75, D77, D80, D81, D82, D83, D84, D87, D88, D90, D91 | held | The main case of each, in a story or a drill |
| D66, D89 | held | With a retention of 20 s, and clocks nine years ahead |
| D23, D74 | held | Only in part. Not browser tabs, or replicas that differ with sound checksums, which no client can cause |
| B9 | held | Scaled down: 25 of 100 devices return with 3,000 edits each. The clocks jump by 14 days |
| B11 | held | At its full size of 10 million edits, with a node killed during the load and during the rollback. It has no items, which the known issues against P10 need |

At commit 5b4ec201, 49 were counted as broken. D9, D16 and D21 have been added to those, for issues that have since been found or that had not been counted against them. Many bugs have been fixed since, but each of the 49 still has an open issue.

### Earlier runs

These are the earlier rounds, newest first. [The journal](bugs/README.md) has each bug that they found, and says whether it has been fixed. The history of `lab/promises/PROMISES.md` has every run.

| Commit | Seeds | What broke |
| --- | --- | --- |
| 30086c9c, and a fix | 11601 to 11608 | Two of eight runs failed: P2, with [a late photo without its job](bugs/erasure-shows-a-late-item-of-an-extracted-list.md), and D16, with [a stream that stalled](bugs/stream-of-a-busy-space-stalls.md). Under overload, other groups' p99 was 382 and 581 ms, on a machine with up to nine times as much work as cores |
| Fixes to restores | 9050, 9874, 10035, 10910 to 10926, 11550, 11551 | Restores alone: D43, with [a hidden addition](bugs/resent-edit-is-hidden-after-a-move.md); D49, with [a record that came back](bugs/create-overwrites-a-returned-record.md) and [once with no known cause](bugs/edit-ends-on-a-namesake-with-seed-11551.md); P1, with [a create on a lost record](bugs/create-shows-on-a-lost-record-across-a-partition.md); and P12, with [a retry that hid a value](bugs/doomed-retry-hides-a-colleagues-value.md) |
| 658b0696 | 10030 to 10036 | One of seven failed: D24, with [two histories that were compared](bugs/positions-of-two-histories-are-compared.md). Under overload, one p99 was 253 ms |
| 28ff2e5b | 10022, 10023 | Nothing, in two runs of clashes and the outage with 60,000 devices. All had synced within two minutes, and the slowest took 21 s |
| 4ff934d9 | 10000 to 10006 | Three of seven failed. Two broke P12, with [an addition that was taken for an undo](bugs/addition-is-taken-for-an-undo.md) and [an overwritten item](bugs/old-app-overwrites-what-its-move-brought.md). One was [the check's own mistake](test-changes.md#http-writers-give-a-cursor-for-a-devices-own-job) |
| 5b4ec201 | 9960 to 9966 | Three of seven failed: P12 and D43, with that addition and with a form's lost tag; P3, with [a held edit that was too large](bugs/small-held-edit-is-too-large.md); and P1, with [a hidden edit](bugs/edit-is-hidden-on-a-record-that-a-second-restore-kept.md) |
| Fixes after 49f77320 | 9043 to 9051, 9746 to 9875 | Mostly restores: D49, D24, D43, D44, D1, P1 and P6, with namesakes and with hidden edits. Some records were not kept, and not traced |
| 49f77320 | 9030 to 9042 | Ten of 13 failed: D49, P1, P12 and D43, with [two namesakes that became one](bugs/restore-merges-two-namesakes.md); P3, with [a rejected change](bugs/rejected-change-comes-with-its-item.md); P1, with [a hidden edit](bugs/edit-to-a-remade-record-is-hidden.md); and P2, with [a child without its parent](bugs/tombstone-is-taken-for-a-namesake.md). One P13 was the check's own mistake |
| 19ee9150 | 9001 to 9015 | Six of 13 failed: every run of restores, and one main run. They broke B3, P2, P6, D1, D24, D43, D44 and D49 |
| Before that | From 8600 | Those runs found fifteen bugs |

Four stories were added for bugs that the check had missed: [a value that is sent back](bugs/value-that-is-sent-back-is-written.md) (D41, P4), [the deleted records of a union](bugs/deleted-lists-live-records.md) (D10),
[one HTTP writer's two forms](bugs/one-http-writer-two-forms.md) (D9, D14, P12), and [Go devices after the erasure of a field](bugs/go-devices-stop-after-a-field-is-erased.md) (D57, P1). Each fails on commit 4ff934d9.

### Promises that the documents have narrowed

Since 343d60c the documents have narrowed these promises.

- **P3 and D1.** An edit that moves have divided can be rejected and still have an effect (`partly_applied`). Before, it was called `applied` (N5).
- **P3 and D5.** A change to an item that only a rejected edit had added brings that item along.
- **P12.** More merges may be reported as conflicts: any word that seems to have moved, and the removal of a member by somebody who is 256 additions behind. Only the last 258 writers of a merged value are told of its loss.
- **P14.** A command that no replica can apply stops its shard while a voter is down.
- **P18 and D56.** A node that copies a shard, its sender and the leader's log keep erased values until the copy ends.
- **D2.** An edit that is sent again after more than 65,536 others gets 409, and not its first verdict, unless it was rejected.
- **D42.** The limit of 32 merges has gone, but a write that lengthens a very long chain is now rejected as `quota_exceeded`, and kept. So is one to a converted array whose copies fill its quota.
- **D43.** To remove a member or a word that a colleague has added unseen is a conflict.
- **D44.** An item cannot move to another record while it has a value that the mover's version cannot show.
- **D47 and D53.** A move or an erasure takes the children of the versions in use, and no longer those of every version.
- **D54.** An erasure can get 422 if a space on the way no longer knows where the record went.
- **D59.** A file that only a late edit names is not erased if another writer has uploaded it.
- **D68.** A cluster that restarts as a whole waits for any seed that it has never met.
- **D76.** A backup is written, and exits with 1, although the store has lost some confirmed files.
- **D79.** A record that PostgreSQL refuses has no row, and one that is too large to read keeps its old row. `as_of` stands still meanwhile.
- **D82.** `dev` does not rebuild a cluster in which a record has been erased.
