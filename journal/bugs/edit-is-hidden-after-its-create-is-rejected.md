# A pending edit is hidden on a colleague's record, if its author's create of that record is rejected

**How it showed.** `fleet faults --nodes 3 --faults 12 --rate 600 --runs 1 --seed 9931` failed P2 and P6 in two reads of one Go device. It had created a job in an edit that was later rejected as `record_missing`, and had then changed the job's title.
A colleague created a job with that id. The device showed that job without its own pending title, both before and after the rejection. The server gave the job that title, so nothing was lost. The SDK also hides it after the rejection.

**Cause.** The change names the identity of its author's create. That create never reached the colleague's job, so the device takes the job for a namesake, although the server does not. This is read from the run and the code, and was not traced step by step.

**Fix.** None yet, and none has been built. As for [a forbidden retry](forbidden-retry-is-hidden.md), both clients would have to know that the create which an edit names has been rejected, or does not show.

**Test.** "a change shows on a colleague's job, if the author's create of it is rejected" in `js/client/test/restores.test.ts` is expected to fail. The Go client has no such test.

**Cost.** None.
