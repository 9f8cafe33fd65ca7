# A disputed op could follow more edits than it may

**How it showed.** No run has shown it. It was fixed along with other gaps in [disputed writes](disputed-write-merges-otherwise.md).

**Cause.** An op follows at most 256 entries, and the mark of a dispute is one more. The SDK added it to a full list.

**Fix.** Since commit 09f363e1 the oldest entry makes room, as in Go. That had no test.

**Test.** "an op that follows as many edits as it may drops the oldest to say that it is disputed" in `js/client/test/restores.test.ts`.

**Cost.** None.
