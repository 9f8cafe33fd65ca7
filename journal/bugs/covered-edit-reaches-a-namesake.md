# An edit went to a record that had left, and not to the one on the screen

**How it showed.** Ana's pending edit had covered Bo's write to one job. A second job then moved away, and a new one took its id. Ana changed the first job and the new one in a single edit.
Her change was applied to the job that had left. If that one had been erased, her edit was rejected, or her own device emptied it. An edit from an old form did the same.

**Cause.** Such an edit [says that it has seen the log only up to the covered write](covered-write-is-overwritten.md). But `seen` also said which of the records that have had an id an edit is for.

**Fix.** The edit now carries its device's real cursor too, as an entry in each op's `follows`. Forwarding, erasure, expiry and the showing of moved records go by that, in the server and in both clients.
`seen` decides merges and conflicts, as before. An edit that is held or retried keeps the cursor. An op on a record that had left by then has seen nothing of it.

**Test.** `TestAnEditThatMissedACoveredWriteReachesTheNamesakeOnItsScreen` in `client/namesake_test.go`, and "an edit … reaches the namesake on the screen" in `js/client/test/covered.test.ts`.

**Cost.** Protocol: six bytes or so in each op of such an edit. If it also writes to a record that has arrived since the covered write, it counts as having seen nothing of that one, and may have a needless conflict there.

**Review.** We tried the other reasons for which `seen` is lowered, and followed the cursor through a refusal and a move. That found [an edit to a withheld or steady record](edit-to-withheld-record-reaches-a-namesake.md),
[a cursor in refused work](refused-work-keeps-an-old-cursor.md) and [a form on a namesake](form-overwrites-a-namesake.md), which are fixed. The checker took the cursor on trust, and now bounds it.
