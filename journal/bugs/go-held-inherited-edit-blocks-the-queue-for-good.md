# A held edit from before sign-in stopped the Go client's queue

**Found by** an independent test of the fixes to the clients.

**How it showed.** An edit that was made with no user went to a space that was not followed, and a broken rule held it. Once the space was followed, no later launch sent anything.

**Cause.** The edit waited for its feed, but a feed that caught up released only the edits in the queue, where a held one is not.

**Fix.** An edit that has a verdict waits for no feed, since it has already gone as this user's.

**Test.** [readers_test.go](../../client/readers_test.go).

**Cost.** None.
