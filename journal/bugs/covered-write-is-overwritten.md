# A colleague's value that was never on the screen was overwritten with no conflict

**How it showed.** In the second audit, with seed 3 and erasure. Ana had a pending edit to a reading when Bo's write to it arrived. Her
edit covered his, and she changed the reading again. The first edit was rejected. The second replaced Bo's value, and nobody was told.

**Cause.** An edit said that its author had seen the log as far as the device's cursor. Only the first edit had missed Bo's write, so the
conflict went with its rejection. The same held for a delete, a part of a split field, and a member of a map.

**Fix.** In both clients, an edit that replaces a write which pending edits had kept off the screen says that its author had seen the log
only up to that write. It is then judged as it would be if the device had been offline. A change to a part that did show, a change that
merges by pieces, and a field with a merge rule are as before. The edit names its device's own writes that have been logged since, so
that it does not conflict with those. At first the Go client also named those of a copy of the device, which a fault run caught.

**Test.** `js/client/test/covered.test.ts`, `TestAWriteOnTopTellsAColleagueOfWhatWasCovered` in `client/covered_test.go`, and
`TestAWriteThatReplacesACoveredOneFollowsItsOwnLaunchesButNoCopy` in `client/queue_test.go`.

**Cost.** An edit has one `seen`. So if such an edit also replaces another field that a colleague has written since, that is listed as a
conflict too, although its author saw it. The same is true of a form. A queued edit in the Go client lists the launches that were ahead of it.

**Review.** Every use of `seen` in the server and both clients was read, and such edits were tried with reused ids, erasure and moves, by hand and in fault runs. That found [a bug that the fix had caused](covered-edit-reaches-a-namesake.md).
The needless conflicts that the cost names are still there. Held edits were only read.
