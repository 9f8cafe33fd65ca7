# A held edit from before sign-in stopped the Go client's queue

**Found by** an independent test of the fixes to the clients.

**How it showed.** An edit that was made with no user went to a space that was not followed, and a broken rule held it. Once the space was followed, no later launch sent anything.

**Cause.** The edit waited for its feed, but a feed that caught up released only the edits in the queue, where a held one is not.

**Fix.** No edit waits for a feed any more, since [the server recognises an inherited one](restored-tablet-applies-an-edit-twice.md).

**Test.** Its test went with that wait.

**Cost.** None.
