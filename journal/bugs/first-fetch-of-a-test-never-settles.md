# The test that release 0.1 refuses an upgraded directory failed now and then

**Found by** a run of `make test-upgrade` on busy cores.

**How it showed.** It ended with "Promise resolution is still pending but the event loop has already resolved", and so did the rest of its file.

**Cause.** The harness asks for `/readyz` until the node answers or stops. In Node 20, a process's first `fetch` never settles if its connection is accepted and closed at once. Four lines with a bare socket showed that in three runs of three. That the node closed such a connection in the failed run is reasoned.

**Fix.** The harness gives up on one such request after 5 s, and looks at the node again.

**Test.** It is a bug of a test. The failure of that test was not repeated.

**Cost.** None.
