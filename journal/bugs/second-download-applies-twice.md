# Two connections on one store counted an addition twice

**How it showed.** A store that was far behind was opened by two processes. The server had a sum of 5, and the device said
`synced` with 10, even after a relaunch.

**Cause.** A download that keeps the present copy took its records to be at the cursor of its own Follow. The other connection had
moved them further, so the end of the log was applied again.

**Fix.** A record that no page covers is as of the cursor in the store. The Go client has one connection to a store, and is not
affected.

**Test.** "a download does not apply again what another connection has stored meanwhile" in `js/client/test/consistency.test.ts`.

**Cost.** None.

**Review.** Three devices on connections that broke after a few messages, with a trimmed log, moves, erasures and relaunches, added to sums for 45 s. In four runs every addition counted once, and all copies agreed.
