# A retry is hidden on a record that was made anew, if it had been forbidden

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the review of [an earlier fix](retry-is-hidden-on-a-record-made-anew.md), with a scripted server. Ana's create of a job was rejected, and her change to it and its photo were rejected as `forbidden`. She created the job again, and retried those two.
They are listed as pending, but are not shown until the feed brings them. If she retries the create too, its job is the one that they name.

**Cause.** They name the rejected create, and a retry is shown by its ids only if it was rejected as `record_missing`.

**Fix.** None yet. We showed every retry by its ids, whatever its code, which mends this story. But if the create had been applied, and its job had moved away, the retry then showed on a namesake.
A rejected edit would have to note whether the create that it names was rejected too.

**Test.** "a retry shows on such a job if it had been forbidden" in `js/client/test/restores.test.ts` is expected to fail.

**Cost.** None.
