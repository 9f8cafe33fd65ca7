# Independent tests of restores, backups and upgrades

Two independent tests, by models, followed release 0.4. One tried the operator's tools, and the other the fixes to restores. The machine was busy throughout.
The programs of load that they wrote are not in the repository. [The known issues](../docs/known-issues.md) list what is open.

## The operator's tools

This test ran on 349f10d2 and ba4db690, and found seven bugs. Six are mended, and [the slow repetition of an erasure](bugs/one-erasure-keeps-a-restore-closed.md) is mended in part.

| What was tried | What held |
|---|---|
| A bucket as file store and destination: 3 runs, 595 photos, 106 erasures, 27 revocations, 1,800 failed, lost or cut requests, killed nodes and two followers | All 30 kept points were whole. Two restores and `cluster abandon` lost and revived nothing |
| A silent bucket: 2 runs, each with 240 waiting photos | Verdicts took at most 67 ms, and all uploads finished afterwards |
| A cut-over while leases ran out: 1 run, with the SDK only | All five devices came over, and 17,554 edits were each there once. With a URL that led to both clusters, none of 3,624 was lost or doubled |
| The rolling upgrade from 0.4, with faults: 4 runs, 40,307 edits, 3 and 5 nodes | The checker failed only on its stale check for protocol 21, and once on a save that the SDK of 0.4 had refused and listed before any upgrade |
| Revoked scopes: 2 runs of 8 devices | Denied devices sent their lost edits and photos again, and got exactly their parts back |
| A slow restore: 2 runs of 60 photos that had just moved or been erased | None was lost |
| Erasures on full disks: 1 run, 7,611 edits, 10 faults | The checks passed |
| The files in `deploy` | Every node metric that the alerts name is served. With `mincore` allowed, the systemd unit's filter carried 8,366 edits |

It did not try a real systemd, Docker or Kubernetes, the firing of alerts, the Go client's lease, Kotlin or `revert`.

## The fixes to restores

This test found three regressions, which are mended: [a refused edit took effect](bugs/refused-edit-is-released-by-new-work.md), [an export failed needlessly](bugs/export-fails-when-a-log-is-trimmed.md), and [a judge did not know a new hold](bugs/lifecycle-judge-lacks-the-hold-for-a-move.md).

- In three runs with faults, a follower took 96 points and never refused a healthy cluster. Only the third run read the right metric and ended with no problems. The other two ran out of time at a load average of 450, so their checks of the data say nothing.
- Of 28 records whose HTTP edits were sent again, 26 ended right. [The other two](bugs/resent-http-edit-is-worked-out-afresh.md) are wrong in release 0.4 too.
- None of 22 exports failed under 1,267 moves.
- The release of held moves was only read, which gave [one open bug](bugs/held-move-outlives-its-token.md). `revert` and `sink --once` were read, and played only by their author's scripts.

The author of the fixes ran the law of the order of return on 200 histories, in two orders each. That author did not run `make test-upgrade`, the whole of `lab/compat`, Kotlin or Swift.
No test covers `readHeads` on a real restore point of release 0.4, which was tried only by hand. `TestAClaimedTurnGivesNobodyATenure` also passes on the old code.

## Second readings

The test of the fixes found `override_test.go` and `backup_format_test.go` as strict as before. It found `internal/ops/revert/follow_test.go` stricter, but that no longer covers HTTP edits that are sent again.
It accepted that a whole array which is sent again with `seen` and no base can be refused for good, since its caller is told and has a way out.

Another model read three more changes, and ran none of them.

- **The judge of `lab/checks/lifecycle` (caf17323) is looser, narrowly.** It now accepts `record_missing` for a contractor's edit that is held for a move, if its job is in `unmoved` and his device does not show its record. But `unmoved` has every job whose move a restore *may* have undone, and is never cleared. The judge asks neither whether the move was really lost, nor whether the reason names that job. So it lets pass an edit that is wrongly held for good, for a move that was never lost or has been made again, if the job ends out of his sight. It already accepted `forbidden` for those same edits, and the edit must still be listed, kept and without effect. The new unit test does not cover the condition that the record is not shown.
- **`TestErasuresAreAppliedAgainAfterARestore` (7f914dbc) is stricter.** Its old phrase also matched "there is no need for `shapeshift erase again`", and the new one does not. With the old file store gone, only `erase again` can erase the values. No assertion was removed. This test no longer meets a restore that finds the erasures in the store by itself.
- **The test of a full store in `js/client/test/format.test.ts` (674c0fbd) is as strict.** It demands the same record on another device, since `get` gives `undefined` for a missing one. It now waits for 60 s, where it had the test's 120 s.

Two checks need care. The script of an export under moving items counted it as right that every export failed and said why.
The judge of ordinary use takes a held pending save for finally rejected, so it will report an effect of a rejected edit if one is rightly released. It was left strict.

## Leads that nobody has followed

These come from the two tests. Later fixes were not checked against them.

- After a restore the command asks for `rules publish`. By reading, if only the scopes differ, `hasNewRules` in `internal/shard/decide/held.go` still makes a rule's refusal of a returning edit final.
- `cluster abandon` never says that it has revoked the scopes, and a denied SDK shows `synced` with no records. A denied Go device goes on showing the records that it created.
- Notes in the file store are never merged. By reading, some 25,000 in a bucket outlast the 30 s of the polls of `cluster abandon`, and some 250,000 the five minutes of the recovery. One cut download starts them all again, and the command then advises `adopt-files`.
- If the apps' URL leads to the old and the restored cluster by turns, edits to records that were made meanwhile stay held. One run had 73.
- By reading, the image has no temporary folder, which `backup --follow` and a restore of its points need.
- A backup says that the photos of jobs that have just moved "had not finished uploading", although it has them.
- In Kubernetes, to shrink and then grow again brings back pods that stay unready until `cluster add`, which the guide does not say.
- On several nodes, a device with over 256 unchecked cursors is refused while any of their shards is down (`internal/edge/gateway/cursors.go`).
- `TestEachOpCountsOnceOnTheRecordThatItsAuthorMeant` missed its deadline in CI, which looks like slowness. It passed 17 of 17 local runs. With four copies on one core, its last phase took 23 to 31 s, and 19 to 28 s with nodes of 0.4.

## Designed, and not done

- A restore should mark all of a space's erased records in one request, search once, and print its progress. It now repeats about 2,000 erasures in ten seconds, in a space of 50,000 records. Its finder expected the same of `erase again` and `cluster abandon`, and that the latter could run out of time with the cluster open and records unerased. Neither was played.
- The law in `internal/ops/backup/order_of_return_test.go` covers only queued moves, handovers and former holders. It lacks users with scopes, keeps, photos, HTTP edits that are sent again, the PostgreSQL source and reverts, and has not run on 1,000 histories.
- Exports, reverts and the feed each follow moves in their own way, and one shared way is not built. `undo` still replays merged fields from `Record.Logged()`.
- The check of a returning device's cursors should be measured with the storm benchmark on three nodes, against 9d77cfcd. [It first missed a device with a part of a space](bugs/device-with-a-part-loses-an-edit-to-old-disks.md).
- A note in the file store could stop founders on old disks that still reach it. [That has not been tried](alone-at-the-start.md).
