# A device shows the new children of a moved record that it withholds

**How it showed.** In the promise check's run of restores, with seed 8122, a device showed children whose parent it did not show, for up to 8 s while it sent a backlog. The parent had moved, and the device withheld it.
The children had been made in the new space after the move, in edits that also changed the parent, so the device showed half of each. Nothing stored is wrong. The main run's checker has always let this pass, but no guide mentions it.

**Cause.** A device [withholds the records of the move](../one-copy.md#the-rules), and a later child is not one of them.

**Fix.** The SDK and the Go client also withhold each record that was made below a withheld one, at any depth. A write to such a record has seen nothing of it, as for the records of the move.

**Test.** "the records that are made below a withheld one show when it does" in `js/client/test/consistency.test.ts`, and `TestTheRecordsMadeBelowAWithheldOneShowWhenItDoes` in `client/queue_test.go`.

**Cost.** While it withholds a record, the Go client goes through that space's records for each edit, and for the first read after each change.

**Review.** On a real node, with the SDK, I made children below a withheld job, gave one to another job and another to it, and launched the app again offline. Lists, counts, filters and a watcher agreed at each step, and all showed once the job did. I only read the Go client's half.
