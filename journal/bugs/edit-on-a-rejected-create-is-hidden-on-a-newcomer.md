# An edit that was made on a rejected create is hidden on a record that has moved in or has reused its id

**How it showed.** As the rest of [an earlier bug](edit-is-hidden-after-its-create-is-rejected.md), with a scripted server. Ana's create of a job is rejected, and a colleague's job has taken that id from one that left. Her pending change does not show on it until the feed brings the change.

**Cause.** The server gives the change to the first record that had the id after Ana's cursor. A record says that it had a predecessor, but not when that left, so the device cannot tell which of the two that is.

**Fix.** None yet. The fix for the earlier bug leaves such records out on purpose, since the change could otherwise show on a record that will never get it. Nothing has been built to tell them apart. A record would have to say when its predecessor left.

**Test.** "it shows there too if that job has taken the id of another" in `js/client/test/restores.test.ts` is expected to fail.

**Cost.** None.
