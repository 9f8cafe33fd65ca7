# Known bugs of devices

| Row | Bug | Closed | How | Test |
|---|---|---|---|---|
| S15, S16 | The automatic retry doubles a record or an item | Second way | The earlier edit stays listed if its user has since added to the same place | [SDK](../../lab/bugs/regained-access.test.js), [Go](../../client/access_test.go) |
| S17 | A blank row keeps an earlier one from its retry | Second way | It stays listed and can be retried | The same |
| S26, S27 | A sign-out misses a waiting tab, or removes nothing | Fixed | It reaches waiting tabs, and ends the turn of the device's last user | [Test](../../js/client/test/users.test.ts) |
| S35 | A moving job shows in neither space | **Open** | [The fix was withdrawn](../lagging-feeds.md#keeping-a-departed-copy-was-withdrawn) | [Marked](../../lab/bugs/moving-view.test.js) |
| S37 | A job that moved twice lacks a child | Fixed for followed spaces. **Open** for one that is followed later | [The edit lingers](../lagging-feeds.md) | [SDK](../../js/client/test/arrivals.test.ts), [its law](../../js/client/test/moving-view.test.ts), [Go](../../client/lagging_feeds_test.go) |
| S38 | A child showed without its job | **Open,** and not seen again | The check names the fault and keeps its evidence | [Check](../../lab/promises/check.mjs) |
| S39 | A browser over its quota lacks its own edits | Third way | `details.storage` names the spaces | [Test](../../js/client/test/storage/damage.test.ts) |
| N5 | The 257th space never syncs | Fixed | `follow` and `synced()` fail, and the status names the limit | [SDK](../../lab/bugs/too-many-spaces.test.js), [Go](../../client/follow_test.go) |
| N7 | `uploaded()` fails for a colleague's photo | Fixed | A file that the write's base names is not the user's upload. The Go client lists no uploads | [Test](../../js/client/test/files.test.ts) |

## Proofs

**S15 to S17.** A user who enters a vanished row again, and one who adds a second row, make the same calls. So no device can tell them apart, and it asks.

**S39.** A storage that is over its quota refuses every transaction that writes, and takes only deletions. The copy that has the edits cannot be written until they are deleted, and the app can end between the two. The device then has them nowhere, although the server does. If it never deleted them, it would never sync again. The same deletion removes a marker, by which the next launch says that records may be missing or old.

## What the first version of the rule for retries missed

- It counted only arrays that grew, so an item that replaced another could be doubled. So could a set's member or a text. Any write to a field that merges now counts.
- It retried a figure without the edit that the figure corrected. An edit now stays listed with any that it was made on top of.
- It overlooked a second entry that the app had retried, or that had been applied before the retry. The device's history now counts too. That lasts for 4 MiB, and not in a full storage.

A Go space that only an earlier launch followed still gives way at the limit, with `Denied` and no error from `Sync`. The SDK does not follow such a space at all.

## The child without its job

S38 did not return in two runs of the promise check on three nodes (seeds 1 and 2, without its overload, backup and search of disks). They had 13,826 reads, of which 3,829 were by devices whose version shows children apart from their jobs. It is not called fixed.
