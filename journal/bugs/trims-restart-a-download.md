# A large download never ended while somebody wrote

**How it showed.** A download of 104 MB took 43 s. With a writer who used 46% of the link, the device had no records after 130 s
and 314 MB.

**Cause.** The log was sent only after all the pages. By then it had been trimmed, so the pages went round again.

**Fix.** While the log is being trimmed, its older half is sent between the pages, for the ranges that have gone already. The
download then ends whenever the link is faster than the writers.

**Test.** `TestADownloadKeepsAheadOfTrimming` in `internal/shard/space/download_test.go`, and "a log that comes between pages…" in
`js/client/test/consistency.test.ts`.

**Cost.** Protocol: an optional field of a Snapshot. A download starts again if it moves to a replica that has not folded as far
as the log that has been sent.

**Review.** `TestADownloadIsRightWhateverItsConnectionsBring` sends each connection to either of two replicas that fold and trim at different times, sliced or not, and breaks it at any frame. Every copy came out right. So did those of the SDK on breaking connections, with erasures.
