# Independent tests of devices

Models tested the forms, stores and files of the clients after release 0.4. One tested the clients and connectors, and another tested the fixes that followed. The open bugs are in [the known issues](../docs/known-issues.md).

## What held

| What was tried | Result |
|---|---|
| The SDK and the Go client, new and of 0.4, with stores upgraded while edits were pending. Three nodes of mixed releases had kills, pauses, moves, splits and restores | Nothing was lost, doubled or out of order in 14 runs, with about 120,000 edits, 69 node faults and 1,600 cut connections |
| One backlog sent as runs and as weaves, with erasures, holds and late publications | 15 seeds gave equal verdicts, records and conflicts. Two longer runs hit the harness's time limit on an overloaded machine |
| Earlier loads: kills (5 runs), tabs (4), queries (3), Go's store (3) and copies (1) | No fault |
| Forms that keep saving from one `shown` | Two regressions of [the new memory of saves](one-memory-of-saves.md), both fixed. Then none of 132 stories differed from its twin |
| 60 forms that 0.4 had saved, with 49 pending edits | The same records as on 0.4. One form that 0.4 refused now saves |
| One form with undos | No fault in 432 saves |
| Go's store on a full disk | 120 comparisons and 5 kills held |
| Many callers at once | 1,108 increments and 277 photos held |

The author of the fixes also ran the law of saves on 800 new stories in each client, before those two regressions were found. It held.

## Second readings

- `law-of-saves.test.js`, `second-saves.test.js` and `equal-forms.test.js`, in `lab/bugs`, now dismiss `maybe_repeated`, with exact counts by their author's account. They expect a listed edit where a repeated sum used to fail. **Nobody else has read their diffs.** The second reader read only the journal, by which the law cannot see a pile of needless listed edits.
- The SDK's size guard rose from 129,300 to 133,900 bytes, so it only records growth. About 2.5 KB is a static import, and 0.9 KB is for saves. Nobody else has read the last rise, of 400 bytes.
- `format.test.ts` hung in 4 of 4 contended runs while it waited on a subscription. It now polls for the same condition for 60 s. Nobody else has read that.
- The Kotlin story `large-answer` and `cards.test.ts` were not run on the old code. The latter and the new vitest tests had passed only once or twice when they were added.

## Not tested

- Swift was not compiled. Its only change is `damage` in two structs.
- Neither independent test ran a Kotlin app, although the project's Kotlin stories pass. The test of the fixes opened no Go store of 0.4 beyond the project's tests.
- Nobody tried weaves with scoped tokens, S3, the Go form that puts an item back, or reads during a repair of SQLite.
- These costs were not measured by the fixes' author, and need `make bench-tablet`. Each launch of the SDK, and each commit that changes chunks, goes through the names of all chunks. Kotlin's and Swift's calls take turns. On expo-sqlite, a small table is copied synchronously after an erasure.

## Leads

- A tab of 0.4 that drops chunks without adding one, as in an empty download, leaves stale checksums. Release 0.5 would then report damage.
- `Client.shed` drops the history after any failed commit, even if that cannot make enough room.
- A save that is set aside does not count, so its form repeats it, and `resend` may double it.
- On a full device, an SDK form whose record has left might repeat a save. A later fix should have ended that, but it was never played.
- On connections that lasted 3.3 round trips of 40 ms, 5 of 6 devices had not synced after 100 s, although the server had all their edits. The load average was 70, and each had another's backlog to download. It needs a run on quiet cores.

## Designed or planned, and not done

- A fix is designed for [a full browser](bugs/full-browser-relaunches-without-acknowledged-edits.md).
- No choice shows a moved job rightly while its new space is quarantined, as [the page on lagging feeds](lagging-feeds.md) proves. What is left is to name that space in `details`.
- [A job that moves between two downloads](bugs/job-moves-between-two-downloads.md) was not attempted. The code is the gateway's `download_end.go` and `awaitAnyArrivals`. Its script with a scope can pass by luck.
- CI does not compare the three clients, and the Go client does not yet have a single function for commits.
- The law of saves has not had 3,000 stories. It has rejections and upgrades only as fixed stories.
