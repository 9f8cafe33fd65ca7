# In Go, a retry does not wait for a pending change to its item

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** Ana's form shows a saw whose addition is then rejected. She saves it as worn, and retries the addition before that change has been decided. The saw reads as new again, or is there twice if the items have no key. That is listed as a conflict.
So it is if the proof is of no use because the record has moved, or the cluster has been restored, since the change.

**Cause.** The device [needs proof](go-retry-undoes-a-later-change.md) that its change met no such item, and has none until the change has been decided. The SDK holds the retry in its queue until then. The Go client's queue cannot hold an edit back.

**Fix.** None yet. The proof was built for a change that has been decided, and the rest was made a conflict, where an old app had been told nothing. To leave the item out with no proof would lose the addition if the change were rejected too, or had gone to a colleague's item.
An app avoids the first case if it calls `Sync` before `Retry`.

**Test.** `TestARetryWaitsForAPendingChangeToItsItem` in `client/known_test.go`, an expected failure.

**Cost.** None.
