# The Go client's `Sync` waited for ever for an edit that had been set aside

**Found by** an independent test of devices.

**How it showed.** An app set aside an edit of an unpublished version while `Sync` waited. Nothing was pending any more, and `Sync` did not return.

**Cause.** It waited for the verdict of each edit that had been pending at the call.

**Fix.** It stops waiting for an edit that has left the line.

**Test.** [queue_test.go](../../client/queue_test.go).

**Cost.** None.
