# Independent tests of the fixes to access

Two models tested the fixes to scopes, tokens and shared tablets that followed release 0.4. Neither had written them. The first tested b3d93919, 6d9e12e5 and a few other changes. The second tested f7848544 and 08497482. Each finding's script failed, and passed with its control. [Known issues](../docs/known-issues.md) lists what is open.

## What they found

The first found ten bugs. Six refused or held honest work that release 0.4 applies: after a restore, an upgrade, or a change of scopes. The other four were holes that 0.4 has too. See [the guard's errors](bugs/first-guard-of-tenure-was-wrong-both-ways.md) and [the ways round hiding](bugs/first-fix-of-hiding-left-two-ways-round.md). The second test found that all ten scripts now pass.

The second found four bugs, and mended three itself: [an upload](bugs/copied-reference-never-counts-as-uploaded.md), [a sign-out in Go](bugs/go-sign-out-strands-work-with-no-user.md) and [a wrongly trusted user](bugs/former-clerk-passes-for-a-user-of-04.md). It also wrote scripts for four admitted holes. [A Go app's want of files](bugs/go-device-with-a-part-cannot-download-files.md) has since been mended. These four are open:

| Bug | Script | Why it is open |
|---|---|---|
| [A file that is copied to another space never arrives](bugs/part-fetches-any-file-by-its-hash.md), which is new | `lab/open/scopes/file-copied-to-another-space-never-arrives-once-its-job-has-left.mjs` | `FileService.borrow` must fetch the bytes, and `OpenFor` refuses them. A device's word that it only passes them on cannot be checked. By reading, to replace the job's file does the same. |
| A kept reference fetches a file | `lab/open/scopes/kept-reference-fetches-the-file-of-a-job-that-left-her.mjs` | The leader would need proof that she has read or sent the bytes. [A later study](kept-references.md) has a design. |
| [Any job can be overwritten for a week](who-has-held-a-record.md) after the upgrade | `lab/open/scopes/any-job-can-be-overwritten-for-a-week-after-the-upgrade.mjs` | Honest work has only the same evidence. The unchanged SDK does it with `create`. |
| The same after a restore | `lab/open/scopes/any-job-can-be-overwritten-for-a-week-after-a-restore.mjs` | The reason is the same. |

The first also noted an intended effect. After an upgrade, a stored rule `allow: after.discount <= after.price` on update, with a hidden price, holds every update by a technician, even of notes. With `valid:`, only the discount's edit is held.

## What held

- **Late work under scopes** had the same outcome as in 0.4 after one reassignment and after 40, a delete, and three orders of move and reassignment, also across an upgrade. So it did with a renamed claim and field, scopes turned off and on, a whole token that became a part, `read` with `write_part`, a child of a looked-up job, and a restore with assignments by devices in both orders.
- **Random scopes** showed no problem in 14 seeds and about 9,200 edits. Eight seeds had faults.
- **Nine shapes of late edit,** in three placements, with whole and partial tokens on three nodes, gave the same verdicts and jobs on 0.4, 0.5 and two mixed clusters. There were also 18 upgrades of one node. That tester forged no frames, wrote no new fault story for the mirrors, and played no queued move in a mixed cluster.
- **A part's files** were put in 17 places on one node, before and after a restart, also with `--scope-bytes 20000`. Fifteen were served, and the hidden one and a colleague's were refused. On a busy machine, a looked-up file took 1.2 s beside 100,000 records, and a held one 44 ms.
- **The week of trust** was not given after a restart, to a newcomer who pushes first, or to a new edit after a restore.
- **Shared tablets** showed no problem in 8 seeds of 90 steps, with three users, 45 cuts of the link, 151 photos and 38 conflicts. Five seeds used a store that the SDK of 0.4 had begun. The changes to remembered nodes and the cluster's header were only read.
- **The scripts of three other fixes** pass: held edits (9b9281a3), the systemd unit (2ea9f860), and unsafe recovery (0cd5134d). Nothing was run under systemd itself, and that fix's test sees only calls made as `SYS_*` under `internal/`.

## Second readings of changed tests

| Test or judge | Reading |
|---|---|
| The check of ordinary use (e8daf391) | It was looser: it did not require that the real loser is told. [It has since been changed](bugs/judge-blames-a-retry-that-undoes-a-twin-reordering.md). |
| `tenure_test.go` | It is looser by design for a week, and then asserts the old refusals. |
| `steered_test.go`, `kept_node_test.go` | They are inverted to the new rule. The test of an overdue node no longer asserts that no note is kept, but another test covers that. |
| `package.test.ts` | Its bound on size is 200 bytes looser. |
| `access.test.ts` | It is as strict, for the opposite rule. It reopens [an earlier bug](bugs/failed-set-token-locks-the-only-user-out.md) on purpose. |
| `previous_test.go` | d805dfd8 dropped a refusal at the old node, which hid a real bug. 0cd5134d put it back. |
| `offline_test.go` | No assertion changed. No test in `client` fails if the packing timer does nothing. Whether one did before was not checked. |
| `freeze_test.go` | It only makes a fixture. Its new wait permits a tail that is too small to fold, and whether that changes the fixture was not checked. |
| The tests of warm deputies, pages, quorums, followers, the scope rig and parts, and the script of held edits | They are as strict. |

Neither tester read the rewritten `routing/weave_test.go`, the change to `decide/verdicts_test.go`, or the `hasHadAll()` that the scope tests now give their users. Of `homing.test.ts`, only the changed titles were read. Nobody has tested the second tester's three mends (67b99e89 and 7ab028bd). The tests in `client/turns_test.go` that came with the first fixes were not run against the old code.

## Leads that were not played

- Late work after history has expired, or after nine changes of scopes.
- Leases when the gateway is of 0.4, leases that `cluster abandon` loses, entities under the guard, and the end of the week of trust on real nodes.
- A part's files on three nodes, and in a mixed cluster.
- A random shared tablet for the Go client, and `DropZeros` with that client.
- A Go `SetUser` offline, with a name that is not the subject, and then a launch with no user. By reading, it is refused until `SetUser`.
- A move over HTTP that another cluster performs while the device ignores its answer.
- By reading, an empty digest from a carrier of 0.4 is trusted, as it must be. That hole stays until an upgrade ends.

## Not done

- The longer law of scopes, with 3,000 histories, new planted errors and the HTTP fallback, is not done. The present one passed on f7848544 with two seeds and 16 histories.
- The fixes' author did not measure their speed. Guarded edits read their record's lineage, and a part's request for a file scans the collections with `lookup`.
- [The erased values that a launch of 0.3 leaves](bugs/refused-launch-of-the-old-sdk-keeps-erased-values.md) have two designs.
- No fix was tried for the two missed notices of conflicts, or for a single node that sends a whole part again. A rule that reads the parent of a child's row is still refused.
