# Known bugs of earlier releases, and of a merging crew

| Row | The bug | How it was closed | Test |
|---|---|---|---|
| N4 | A crew whose notes merge had valid edits rejected | Fixed, by [a chain of conflicts](../chain-of-rivals.md) in place of the proposed conflict with many losers | [rival_words_test.go](../../model/resolve/rival_words_test.go) |
| N9 | The clients of 0.3 called themselves 0.2.0 | Fixed. The server and the Go client share one constant. The SDK's sources run unbuilt in tests and on Hermes, so it keeps a constant, which a test holds to the binary's | [deploy_test.go](../../deploy/deploy_test.go) |
| R5 | A restore loses an edit that 0.1 had held and then applied | The information is gone: that release kept only a trace of it, with no values. The device lists it as `lost` | [upgraded-after-a-restore.test.js](../../lab/bugs/upgraded-after-a-restore.test.js) |
| R45 | Firefox cannot open a store of 0.1 that has lost a file | The edit is gone, and Firefox reports that as it does a passing fault. `open` now says that the store may be damaged, and deletes nothing | [unreadable.test.ts](../../js/client/test/storage/unreadable.test.ts), and [in Firefox](../../js/client/test/engines/firefox.test.ts) |
| R47, R48 | A node of 0.2 applied an edit twice, or undid a sum twice | Fixed. Such a node is refused, since this release speaks node protocols 20 and 21 | [peer_test.go](../../internal/replication/peer/peer_test.go) |
| R50 | An app of 0.2 cannot retry an edit that is too much work | It stays, as a limit of that SDK. The edit is rejected and kept, and an upgraded app retries it | [For today's SDK](../../lab/bugs/edit-that-is-too-much-work.test.js) |
| R51 | A queued edit of 0.1 landed on a similar item | The server cannot know, so it is a conflict | [Against release 0.1](../../lab/bugs/upgraded-edit-lands-on-a-newer-item.test.js), and [rematch_test.go](../../model/items/rematch_test.go) |
| R52 | Its new entry goes first, if 0.2 did the upgrade | The information is gone. See below | [For an upgrade by a later release](../../lab/bugs/upgraded-lists-of-moved-jobs.test.js) |
| R54 | The file of an entry that expired under 0.2 outlives an erasure | The information is gone. See below | [For an expiry by a later release](../../internal/services/expiry/expiry_test.go) |
| R55 | An amendment may not repair an array of 0.1 | Release 0.1 kept no ids of items. `migrate amend` lists each such record, and fails | [amended_test.go](../../release01/upgrade/amended_test.go) |
| R56 | A space loses track of a child from 0.1 | The log lacks its create. The edit is rejected and kept | [travels.test.mjs](../../lab/upgrade/travels.test.mjs) |

## Skipping a release

Raising the oldest node protocol to 20 would have stopped a data directory of 0.2 from opening, because a node refused a stored map of a protocol that it did not speak. That check is deleted.
The handshake already keeps nodes of distant releases apart, and a stored map says nothing about which nodes are running. So a cluster of 0.2 is stopped, and started on this release.

Nothing tested the rolling upgrade against a real earlier release, only against a made-up next one. `make test-upgrade` now plays it from 722a8743.

## Likeness

An item that a colleague has renamed from "Valve" to "Pump" looks, in a store of 0.1, just like one that he has removed and replaced. So such a match is now a guess, unless the two items have one key.

The proposal was to doubt every match by likeness, and we first did so. The long queues that release 0.1 stored then had 28 more conflicts in 256 edits, and even a colleague's tick made one. An item that has only gained values is as surely the same as one with equal content, which is trusted anyway.
So a match is doubted only if the two contradict each other in a value of their own, both now and at the upgrade. Leaving out either of those conditions still gave 16 to 18 needless conflicts, which came from the author's own earlier edits and from nested items.
We had begun to loosen the judge of those queues, and did not need to: they have their former 41 conflicts again. Of six new seeds, five pass, and seed 1 has the same 15 needless conflicts as in release 0.3.

## What is gone

**R52.** Release 0.1 renumbered a list's positions at each move, and kept tables of that. The upgrade of 0.2 deleted them. A queued position then cannot be translated, and nothing marks the records for which that is so. The entry and its values arrive, and only its place can be wrong.

**R54.** The note of a file was kept under its entry's address, and only the log tied that to the job. Once 0.2 has expired the entry and the log is trimmed, the file cannot be told from any other that nothing names. It is deleted as unused.

No command can list either case, since neither leaves a trace. The guides to upgrading and to erasure state them, which is less than the rule for closing a bug asks.
