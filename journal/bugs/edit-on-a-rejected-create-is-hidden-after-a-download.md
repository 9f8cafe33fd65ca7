# An edit that was made on a rejected create is hidden on a newcomer that a download has brought

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** As the rest of [an earlier bug](edit-on-a-rejected-create-is-hidden-on-a-newcomer.md), with a scripted server. Ana's create of a job is rejected, and she has since downloaded the space. A colleague's job there has moved in, or has taken the id of one that left. Her pending change does not show on it until it has been applied.
So it is with a retry, and with an update that gives a record that job as its parent.

**Cause.** The server gives the change to the first record that had the id after Ana's cursor. Another may have come and gone in the changes that the download has skipped.

**Fix.** None yet. The earlier fix shows the change if the device has read all of those. With that condition taken out, the change shows on a job that will never get it, in the test "it stays off that job if the other may have left since the change was made".
No fix is possible on the device alone, since the download is the same whether the other job left before her cursor or after it. Each such record would have to say when its predecessor left.

**Test.** "it shows on such a job although a download has brought it" in `js/client/test/restores.test.ts` is expected to fail.

**Cost.** None.
