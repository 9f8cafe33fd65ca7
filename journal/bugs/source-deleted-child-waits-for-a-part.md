# After a restore, a deleted child kept its row while an edit waited for it

**Found by** a random day of a utility, with deletes, in the run that followed [the fix of refused parts](source-refused-part-repeats-a-devices-work.md). No release had this bug.

**How it showed.** A part was deleted in the field. Its row stayed, and was listed as `to_cluster` for good.

**The cause.** The office's returning edit was refused, since the record was deleted. It was no longer given up, and write-back waits for such edits.

**The fix.** Write-back does not wait for the parts of a record that is deleted or erased. The part is dropped with the row.

**The test** is `TestAChildThatWasDeletedLosesItsRowThoughAnEditWaitsForIt`.

**The cost.** Nothing. The cluster keeps the rejected edit.
