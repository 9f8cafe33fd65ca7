# An edit that was made on a rejected create is hidden on a record that has moved in or has reused its id

**How it showed.** As the rest of [an earlier bug](edit-is-hidden-after-its-create-is-rejected.md), with a scripted server. Ana's create of a job is rejected, and a colleague's job has taken that id from one that left. Her pending change does not show on it until the feed brings the change.

**Cause.** The server gives the change to the first record that had the id after Ana's cursor. A record says that it had a predecessor, but not when that left, so the device cannot tell which of the two that is.

**Fix.** A device that has read every change since the edit does know: it notes on the edit each record with that id that has left. So both clients now keep the position of a space's last download, and show an edit that was made since then on such a record too, unless one with its id has left meanwhile.
[After a download they still cannot tell](edit-on-a-rejected-create-is-hidden-after-a-download.md).

**Test.** "it shows there too if that job has taken the id of another" and the test after it in `js/client/test/restores.test.ts`, and `TestAPendingEditOnARejectedCreateShowsOnANewcomerOnlyIfItWillReachIt` in `client/namesake_test.go`.

**Cost.** Either client stores one more number for each space. A store that lacks it counts as having read every change.

**Review.** The tests of both clients fail with the fix undone. We played 1,200 random stories in the SDK, in which records with the id came and left, by the log or unseen before a download.
Once the device knew of the rejection, the change and the child showed on the first record to have come and on no other. They were hidden on that one only in the known case of a download. Records that move in were not tried.
