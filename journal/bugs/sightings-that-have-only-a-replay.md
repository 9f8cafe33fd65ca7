# Failures of the project's checks that have only a replay

Most of these were seen once, by a model that ran one of the project's own checks, and none has a story that shows it at will. So each script plays that check again. [The known issues](../../docs/known-issues.md) say what was seen, and link to what is known of its cause. No fix was tried here.

Each script's command was played when it was written, on seven cores of a machine whose load average was about 100.

| Script | That run |
|---|---|
| [The law of counted ops runs out of time](../../lab/open/replays/law-of-counted-ops-runs-out-of-time.mjs) | Passed |
| [A needless doubt after a rejected edit](../../lab/open/replays/needless-doubt-after-a-rejected-edit.mjs) | It failed otherwise, as in the next row |
| [A backlog that changes shard does not drain](../../lab/open/replays/backlog-that-changes-shard-does-not-drain.mjs) | A device still had 767 edits pending at the end. With 8 faults in place of 25, on one core, it passed in 379 s, against 132 s with no spans |
| [A twin with a held edit ends in another order](../../lab/open/replays/twin-with-a-held-edit-ends-in-another-order.mjs) | Passed |
| [An erased value stays in a game](../../lab/open/replays/erased-value-stays-in-a-game-of-lifecycle.mjs) | Passed |
| [A moved job is newer than its children](../../lab/open/replays/moved-job-shows-newer-values-than-its-children.mjs) | It was not seen in four runs. Two of them failed otherwise, as below |
| [A Go device does not finish its sync](../../lab/open/replays/go-device-does-not-finish-its-sync-after-a-restore.mjs) | Passed |
| [A space acknowledges nothing](../../lab/open/replays/space-acknowledges-nothing-for-two-minutes.mjs) | Passed |
| [A writer stalls after slow links](../../lab/open/replays/writer-stalls-after-slow-links-while-shards-split.mjs) | Passed |
| [A device does not finish syncing after two kills](../../lab/open/replays/device-does-not-finish-syncing-after-two-kills.mjs) | It was not seen. The run failed otherwise, as below |
| [The second audit blames a pending text](../../lab/open/replays/second-audit-blames-a-pending-text.mjs) | Passed |
| [A replaced loser is called untold](../../lab/open/replays/check-of-ordinary-use-calls-a-replaced-loser-untold.mjs) | It was not seen. The season has [needless listings](go-device-lists-a-needless-edit.md) |
| [The probe of breaking connections does not sync](../../lab/open/replays/probe-of-breaking-connections-does-not-sync.mjs) | Passed |
| [The test of bad links times out](../../lab/open/replays/test-of-bad-links-times-out.mjs) | Passed |
| [A late edit is rejected by another space](../../lab/open/replays/late-edit-is-rejected-by-another-space-in-company.mjs) | Failed, as listed |
| [The resolver's law finds a needless conflict](../../lab/open/replays/resolvers-law-finds-a-needless-conflict.mjs) | Failed on seed 857, as listed |

## New sightings

Those runs showed three more things, and each has a page of its own.

- [A device listed an edit with no mark](check-of-restores-blames-a-create-that-is-sent-again.md), in the check of restores with seed 71004.
- [A Go device did not finish `Sync` in two minutes](go-sync-outlasts-three-restores.md), in another run with that seed.
- [A write to a moving job's sum had a conflict with itself](notice-of-a-total-stays-after-the-next-total.md), in the check of promises with seed 15579.

## With no script

| Sighting | Why |
|---|---|
| Devices of the national fleet did not sync, and live edits waited on a large cluster | Each took dozens of machines |
| A Go app stopped answering, and two backlogs did not drain at a load average of 470 | We found neither harness in the repository |
| A busy cluster on an overloaded host decides a few hundred edits a second | We found no command or figures of that run |
| [Full nodes decide a tenth fewer edits than release 0.2](busy-nodes-fall-behind-release-0.2.md) | Single runs differ by more than that, and there was no quiet machine on which to try many |
