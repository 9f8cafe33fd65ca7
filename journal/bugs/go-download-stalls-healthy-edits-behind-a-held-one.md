# A download stalled a Go device's edits behind a held one

**Found by** an independent test of the core.

**How it showed.** A device had a held edit to a job whose new space was quarantined. It followed another, healthy space. Its edits there were not decided, and `Sync` hung.

**Cause.** Since [an earlier fix](released-edit-stays-listed.md), every download had the client ask about all of its held edits, and those questions go ahead of the queue.

**Fix.** After a download, the client asks only about the held edits that name one of its records. It still asks about all of them on each connection and after a change of the catalog. [A later fix](held-edit-in-quarantine-holds-up-the-queue.md) lets the queue pass those questions.

**Test.** `TestADownloadWithoutItsRecordsLeavesAHeldEditAlone` in [held_test.go](../../client/held_test.go).

**Cost.** None.
