# Every full run of CI since release 0.4, and why it failed

Each is `bash .ci/run` in a fresh clone, on 32 cores. A crowded machine had other tests and builds on it too, at a load average of 300 to 550.

| Commit | Machine | Result | Cause of each failure |
|---|---|---|---|
| `dde7f46d` | Crowded | Failed in 15 minutes | [The browser had no fonts](bugs/packaged-browser-has-no-fonts-outside-tmp.md). The fault suite's judge did not know the new conflict over an untranslated value. The law of imports settled a conflict that no longer opens |
| `23e7fcfd` | Crowded | Failed in 15 minutes | See below |
| `68072e7e` | Shared, at a load average of about 130 | `make test` passed. We stopped it in the upgrades, to run a later commit | `make test-upgrade` had passed on `c95eb667` |
| `028eb009` | Quiet | Failed in 17 minutes, in the upgrades | [The mended check of upgrades was wrong in a new way](bugs/upgrade-check-expects-a-conflict-from-after-the-kill.md) |
| `78c9a10f` | Quiet | Passed in 20 minutes | |
| `d1655c2f` | Shared, at a load average of 80 to 185 | Failed in 13 minutes | The product: [the socket that tests a link was kept for a brief connection](bugs/brief-connection-gets-a-used-socket.md). And the test of the systemd unit did not know that its group allows `pread64` |
| `19488827` | Shared, at a load average of 6 to 60 | `make test` passed. It hung in the upgrades | [The twin stories expected a typed figure of release 0.1](bugs/twins-expect-a-typed-figure-of-release-01.md) |
| `3569850d` | Quiet | Passed in 19 minutes | |
| `b8a5b860` | CI's own | Failed in 17 minutes, in the upgrades | [The check of upgrades expected both releases to answer a new request alike](bugs/upgrade-check-expects-the-same-answers-to-new-requests.md) |
| `277e8aba` | Shared, at a load average of 80 to 220 | Failed in 12 minutes | The product: in two fault runs a typed figure had no conflict with the one that its record was created with. A script had a lint error. Chromium's quota and the SDK's killed process ran out of time again, as in the second run below; both passed in the next run |
| `2e0f44a1` | Shared, at a load average of 60 to 240 | Failed in 13 minutes | The product: a new hold for a formula's start also held typed figures of a sum. And [the test of timer slack asked one thread](bugs/test-of-timer-slack-asks-one-thread.md) |
| `cb64a2a1` | Shared, at a load average of 40 to 270 | Passed in 20 minutes | |
| `a61c5d20` | Quiet | Passed in 17 minutes | |
| `a61c5d20` | CI's own | Passed in 17 minutes | |
| `d5ed0618` | Shared, at a load average of 100 to 300 | Failed in 12 minutes | A new test of a swapped sum column altered its table before the source's first copy had ended |
| `a5a1e127` | Shared, at a load average of 80 to 300 | Failed in 13 minutes | A change to resent edits failed a test of the source every time, since that package had not been run. [The test of full disks was wrong](bugs/test-of-full-disks-expects-a-current-copy-to-go.md). The SDK's killed process ran out of time: its log has a steady 118 durable writes in 85 s on the shared disk, so it was no hang |
| `842fcc14` | Shared, at a load average of 50 to 430 | Passed in 22 minutes | |

## The second run

| Test | Cause |
|---|---|
| The Kotlin crew of ordinary use | The product: [new work released an edit that a rule had refused](bugs/refused-edit-is-released-by-new-work.md) |
| The source, through kills and a restore | The product, in release 0.4 too: [a child was made where its held edit could not find it](bugs/source-makes-a-child-where-edits-cannot-find-it.md). The first guess was that PostgreSQL's slow recoveries had used up the time |
| Five tests of arrays | The product: [a move after an amendment had a needless conflict](bugs/a-move-after-an-amendment-has-a-needless-conflict.md). The package had not been run after that change |
| The game of a record's life | Its judge did not know that an edit is now held for a move that a restore has undone |
| `TestErasuresAreAppliedAgainAfterARestore` | [The test raced the restore's own erasure](bugs/test-of-erasing-again-races-the-restores-own-erasure.md) |
| The SDK's test of a full store of format 5 | The test waited for the wrong thing |
| `TestEachOpCountsOnceOnTheRecordThatItsAuthorMeant` | Probably time. Its nodes were writing until the deadline, it then passed 17 runs, and when starved it is as slow on release 0.4 |
| Chromium's quota | Time. Its log shows a steady 200 writes in 20 s, where the whole test takes 10 s on a calmer machine. It waits for about 1,300 durable commits in a row, at 70 to 100 ms each, and no step stalls. The disk was shared |
| The SDK's process that is killed while it writes | Time. Beside 20 busy loops on one core it took 51 s, of which its three children spent 44 compiling the SDK and generating a schema before their first write. The test now does both once, with the same writes, kills and limit |

## Runs of parts

- **`make test-upgrade` from release 0.4** first failed twice. [The judge of crews was wrong](bugs/judge-blames-a-retry-that-undoes-a-twin-reordering.md). And `release01/upgrade`, which only computes, passed Go's limit of ten minutes on eight cores that nine checkouts shared.
- **All Go packages, on `f804a2ab`,** had five failures that separate changes had caused together. One was [the product's](bugs/held-refusal-does-not-name-its-rule.md).
- **The Makefile was broken for twenty minutes,** by a new target that a careless replacement had put inside another line. `make test-changed` could not run meanwhile, so the tests of that time were repeated by hand, and less often.

## The tests that are a new experiment each time

These ran on `9b9281a3`, at load averages from 35 to 567.

| Test | Runs | Failed |
|---|---|---|
| `TestShortRun` | 30 | 0 |
| `lab/upgrade/seeds.test.mjs`, of five seeds | 30 | 1, in which [the test was wrong](bugs/upgrade-check-expects-a-conflict-from-after-the-kill.md) |

These ran on `5c6b4dfa`, on three to eight shared cores at load averages from 40 to 90.

| Test | Runs | Failed |
|---|---|---|
| `lab/upgrade/seeds.test.mjs`, of five seeds, with [its mended judge](bugs/upgrade-check-expects-the-same-answers-to-new-requests.md) | 6 | 0 |
| `TestErasingAgainTakesNoChildThatTheListLacks` and `TestADeputyTakesOverWithoutUnpackingAPage` | 30 each | 0 |
| The console's tests, with that of a refused device | 9 | 0 |
| `roaming.test.ts` | 8 | 0 |

A review had named three sleeps that set up a state. That of `TestADeviceThatHasLongWaitedIsToldToBeQuiet` could fail on a busy machine, and the test now pings until it is advised.
That of `TestASubjectsSmallEditsWaitBehindOneThatHasProvedCostly` makes an edit take its time, which is the state. That of `awaitAttempt` in the tests of `cluster abandon` is left: a busy machine makes it test less, but cannot make it fail.
