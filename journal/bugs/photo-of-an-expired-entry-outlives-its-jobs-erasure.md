# The photo of an expired entry outlived its job's erasure

**Found by** an independent test of the core.

**How it showed.** An entry with a photo was removed from a job, and expired. The log was trimmed. The job's erasure returned 200, and the photo was still served.

**Cause.** The note of the file was kept under the entry's address, and only the log tied that to the job.

**Fix.** A record that expires passes its notes on to its parents. That cannot be made up for an entry that expired under release 0.2 and has left the log, whose file goes once it is unused.

**Test.** `TestAnEntryThatExpiresLeavesItsFilesToItsParent` in [expiry_test.go](../../internal/services/expiry/expiry_test.go).

**Cost.** One more small row for each such file and ancestor.
