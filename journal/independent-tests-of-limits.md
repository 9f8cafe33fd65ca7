# Independent tests of waits, disks and the core under faults

One model tested the core under faults after release 0.4. Another tested the fixes to waits and disks, which it had not written. [Known issues](../docs/known-issues.md) lists what is open.

## The core under faults

It found five bugs. Four are mended: [a queued move beside release 0.4](bugs/end-of-a-move-is-misread-beside-release-04.md), [a blocked log](bugs/blocked-log-freezes-a-node.md), [a revoked token at a hung disk](bugs/hung-disk-stops-the-first-poll-of-revocations.md), and [devices that stayed at such a disk](bugs/devices-stay-at-a-stalled-disk.md). [A nearly full node still keeps erased values](bugs/full-node-keeps-erased-values.md), as `lab/open/core/nearly-full-node-keeps-erased-values.mjs` shows.

Thirteen runs of a checked load and two variants, on one, three and five nodes, broke no promise. They had 107,323 edits, 166,820 reads, 1,373 moves, 428 queued moves, 34 restored backups and 205 faults. One run was flagged only because the checker expected protocol 20 after an upgrade. The checker caught all 20 kinds of spoiled record.

| Promise | Checks | Promise | Checks | Promise | Checks |
|---|---|---|---|---|---|
| P1 | 509,334 | P8 | 1,390 | P16 | 2,879 |
| P2 | 480,356 | P9 | 41 | P18 | 4,720 |
| P3 | 794,038 | P10 | 162,234 | P19 | 17,424 |
| P4 | 636,611 | P11 | 94,157 | P20 | 113,963 |
| P5 | 316,537 | P12 | 27,139 | P21 | 758 |
| P6 | 113,729 | P13 | 15 | | |
| P7 | 19,390 | P15 | 124,558 | | |

- For P14, the longest wait in six faults with a second restart was 3.9 s. For P22, six returns took 231 to 237 bytes, and there was one download of the scope after restarts.
- The faults included real loss of unsynced writes on ext4 (2 runs, 11 blackouts), hung and slow disks with kills, cuts and splits (14 faults), and a rolling upgrade from 0.4.
- Batches and weaves gave the same rejections, records and conflicts as the server of 0.4, in 29 games with 67,443 edits.
- A hot load (121,752 edits, 18 faults), five rounds of restores and a power cut passed.
- With the file store hung, edits, moves, syncs, publications, splits and restarts went on. `token revoke`, `rules publish` and an erasure did not answer in 15 to 20 s, but the revocation was in force.
- Devices at a nearly full, full or hung node got live changes within 3 s.

## The fixes to waits and disks

The second test found two regressions, and mended both: [a full node deleted a shard's last copy](bugs/full-node-deletes-the-last-copy.md), and [no node was ready while all disks stalled](bugs/no-node-is-ready-while-all-disks-stall.md). It did not run `lab/sim` or `lab/faults` on those mends. It also found a form on a moved job that could not remove an item after an erasure, which has since been mended with other bugs of forms. These were open:

| Bug | Script | Design, not built |
|---|---|---|
| [A full shard stops a space on another](bugs/full-shard-stops-a-space-on-another.md) | Since mended, as its page says | Count a leader with no room as slow. |
| [A split that begins during a push stops a space](bugs/split-stops-a-space-on-another-shard.md) | Since mended, as its page says | Let a frozen arbiter rule, or have the freeze wait for open spans. |
| [A much-moved job is never found](bugs/late-edit-never-finds-a-much-moved-job.md) | Since mended, as its page says | Keep each pursuit in the carrier. |
| [Look-ups wait for a silent node](bugs/every-look-up-waits-for-a-silent-first-node.md) | Since mended, as its page says | Begin with the connected node. |
| [A part's download starts again](bugs/download-of-a-part-starts-again.md) | Since mended, as its page says | Let a device replace single pages. The check is `checkPages` in `scope/send.go`. |

Only the first was played on release 0.4, which has it too.

| Fix | What was tried |
|---|---|
| Moves off nearly full disks (a9ef734e) | Two loads on four small disks passed, with 3,678 edits and 24 faults. |
| Late edits and spans (bb706c33) | Three loads had 26,591 edits, 591 moves, 392 rulings and 44 faults. One passed, and two failed over the form above. One of those also had two devices undrained after 240 s at a load average of 470, and so differences under P7 and P19. That cause is inferred, and was not traced. |
| Bad disks (b0264e17) | Stalls of 1 of 1, 2 of 3 and 3 of 3 disks lost and stopped nothing. The log's queue, the scratch file and the cut table were only read. |
| The quota of conflicts (ccff8d23) | With ten full records, only the conflicting small edit was rejected, and it was kept. Clearing and deleting worked. |
| Downloads of a part (ab3a1db4, c24fc92b) | They were read, and gave the script above. |
| Commands and the SDK (08c97498, 42d277a4, 2e95ce2c) | They were only read. |

## Second readings

- The helper in `scratch_test.go` is as strict, and only an import changed in `backlog.test.ts`.
- The `Stress` tuning now bounds a change by 200 bytes, not 600. No judge is looser, but fewer changes of several records go as one frame.
- `Replica.fitToDisk` reads the `Context` of `MsgApp` with no gate. That was judged safe: the field was already encoded, and an old follower only refuses more.
- A stored section of conflicts is now unpacked whatever its size, which has no test. In one upgrade from 0.4 with 1.38 GB, listing and deleting worked, but an erasure had not ended after 20 s.
- `TestAFullNodeThatCanNoLongerFollowKeepsNoOldValues` was deleted with the fix that it tested. The second tester asked for a second reading of that trade.
- That tester did not examine the SDK's size guard, or the 503 in the script of the blocked log. The fix's author says that this script also hangs the write-ahead log's segments.

## Leads

- By reading, if all disks stall while nobody writes, every node that is read still fails `/readyz`.
- By reading, `conflict.dismiss()` now commits a microtask later, so one that is not awaited may be dropped by an immediate `close()`.
- `isDelay` with `errNoRoom`, the Go client's look-up, and a download that restarts in its rounds have no script.
- Each save to a record with 1,400 conflicts took about 100 ms on a busy machine. Queued moves took about 80 ms each, so 1,600 take over 100 s.
- The SDK's cost for an offline edit grew with its queue, from 12 ms to 50 ms after 1,200 texts of 800 bytes on 12 records. Most was in `refresh` and SQLite. It was not compared with 0.4.
- Beside a token that goes to and fro, another group had a p99 of 65 ms (73 ms in 0.4). Two plays at a load average of 530 gave 0.7 s and 10 s, and are not counted. Several such tokens at once were not tried.
- `rules publish` now waits for the file store, also when that hangs.
- Nobody tried clocks that jump, wrong clocks with sequels (`asOf > p.time` compares two shards' clocks), a device that stops at a sequel's `noResume` step, the relief of full nodes at scale, or a real cut-over whose lease runs out. No metric showed that sequels or beats engaged in these runs.
- These fixes did not try the hot crew, the full leader, idle spaces, a backlog beside a long text, or late edits that hold another group's space.
