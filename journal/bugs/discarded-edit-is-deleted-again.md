# A tab deleted a pending edit that another tab had stored again

**How it showed.** In a review of [the relay](restore-stops-a-device-with-no-room.md). A tab over its quota sent 50 edits, and deleted them from the storage once they were applied. Another tab then heard of a second restore,
and stored them again, since the cluster might have lost them. The first tab left the space, and the next launch had 49.

**Cause.** A tab remembers which edits it has discarded, and turns every later write of one into a deletion. It forgot them only if its own connection heard of a restore.

**Fix.** It also forgets an edit that another tab writes, and all of them when it reads the storage afresh.

**Test.** "keeps the edits that another tab has stored again after a second restore" in `js/client/test/sync.test.ts`.

**Cost.** None.

**Review.** The test fails with the fix undone. All 50 edits stayed when the other tab left the space instead, and when the first tab connected again or just closed.
They did not when the first tab was held up before its deletion: [that is still open](late-discard-ignores-a-second-restore.md). We did not try a lost message between the tabs.
