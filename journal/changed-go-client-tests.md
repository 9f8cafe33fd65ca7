# The Go client's tests, and other tests that were deleted

A model that wrote neither the second core nor its tests compared the Go client's tests with those of release 0.1. It compared all their names, and read the differences in
`client_test.go`, `covered_test.go`, `move_test.go`, `roaming_test.go`, `storage_test.go`, `versions_test.go` and the session's tests.

## A second reading

| Test | What had changed | Verdict |
|---|---|---|
| `ADeleteTellsAColleagueOfACoveredWriteBelowItsRecord` | It was deleted | **This hid a bug.** One of its ten cases failed on a real node. See below |
| `DevicesOnBadLinksAgreeWithTheServer` | It had lost its moves, its held-back feeds, its typed sums and its comparison with the server's conflicts | Looser for no reason. All four are back, and ten seeds pass |
| "A part that she saw" | It is now a conflict | Sound. The merge is no longer on show before the verdict |
| The covered changes to items | Bo is told in fewer cases | Sound. A pending array shows item by item, so she has seen his change, or it stays |
| A figure whose base was amended, an edit over two spaces, an HTTP edit to a deleted record | A conflict, `parted`, and only a rejection | Sound. The first two go on to get the work back |
| `moved_item_test.go` | It was deleted | Sound. A late change no longer follows its item, and `strays_test.go` keeps one |
| About 65 tests in `restore_test.go`, `queue_test.go` and `namesake_test.go` | They were deleted | Judged mostly by their names. Most are about reused ids or the first protocol. [A few](changed-value-tests.md) are retold |

**The bug.** Ana files some stock under another job, in an edit that will be rejected. Bo files it under job X, which her pending edit keeps off her screen. She deletes X, and the stock goes with it. Nobody was told.
The Go client said what it had seen only of the children on show, and now does so for those in its copy too. The SDK already did.

## Three deleted files

| File | Where its stories are |
|---|---|
| The importer's `source_test.go` | Line ends inside cells and long fractions of a second were in `cli/import_test.go`, and an unclosed quote in `import.txtar`. The remaining cases have been added |
| The cluster's `known_test.go` | `TestEmptySeedsThatMayNotFoundWaitForTheirCluster` has the same story, and it passes |
| The old shard's `download_test.go` | Only two of its thirteen tests had counterparts. Eight more are now in `internal/shard/machine`, with their old limits, and passed at once. Replicas no longer fold at different times, so that test restarts one instead |

Three tests of downloads are not retold. The marks of a device's other users no longer exist. That catching up unpacks nothing is a matter of speed. The random test of downloads covers the conflicts of records that have moved in.
