# Changed tests of kept figures

A device no longer keeps a figure, since [a record says which ops it holds](what-a-copy-holds.md).

| Test | It expected | It expects | Why |
|---|---|---|---|
| The SDK's `figures.test.ts`, and `model/pending/space_test.go` | After a download or a move, the old figure until the verdict | The copy's figure, with the addition exactly once, for a copy that holds it and for one that does not | The old figure was the bug |
| The same: an addition is rejected around a download | The old figure without it: 113, and 32 | The copy's figure without it: 144, and 42 | Likewise |
| The same: a figure is typed after a download | An exception with the old figure's cursor | The download's cursor, and no exception | The user now sees the new figure |
| The same: an edit that a download holds | It leaves the show at a later edit of the device | It leaves at once. One that was rejected leaves at a later edit, even of another launch | This is stricter |
| The same: an addition is sent again after a restore | The lost history's figure, on the new copy | The new copy's figure, with the addition once | The old figure was the bug |
| The laws in `model/resolve/lifecycle_test.go` | A resent edit hides what has arrived under it, even if the device's copy holds it | It does so only if the log that the device has read lacks it | Such an edit no longer shows, so its author sees the later values. The judge reads the log, and not the record's list |
| The array laws, with seeds 204697 and 221262 | They fail | They pass | A resent write no longer lies on a copy that holds it, which changes these histories. The bug about order is still open |
| The fault suite's check of reads | It left out a sum or a set with a pending change, after a move or a download | It compares them | This is stricter |
| `client/retry_test.go`: an admin applies a rejected edit | It is no longer listed | It is listed and marked until it is dismissed or retried, as in the SDK | A device keeps a rejected edit until then |
| The SDK's `promises.test.ts`: a retry of such an edit | Nothing is pending straight after it | The figure is the same straight after it, and nothing is pending after a sync | A retry that only dismissed the edit would lose it, if a restore had undone what the admin did |
| The SDK's `figures.test.ts`: the same retry | Its script logged the admin's op with no key | The op has its key, and the figures are the same | The real server gives it one |
| `model/pending/save_test.go`: the writers that an op names | The oldest first | The same two, the latest first | A record lists only the first eight |

## Second reading

A model that wrote none of these changes read their diffs, and changed nothing. Each new figure is the copy's, plus the user's own additions that it lacks, and each is compared exactly.
The tests that have gone were about kept figures alone, or are cases of the new ones.
