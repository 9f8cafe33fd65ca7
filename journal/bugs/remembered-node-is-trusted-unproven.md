# A device sent its token and its backlog to whoever answered at a remembered node's name

**Found by** a test of the admitted limits, by a model.

**How it showed.** A relaunched tablet had 60 edits acknowledged by a superseded cluster, and lost over 20 of them. Another sent its token and an edit to a listener at a removed node's name.

**Cause.** A device dialled first the node that it had been steered to, for 30 days, and sent everything before that had said a word.

**Fix.** A node that the app does not name is never stored, and is trusted for two minutes after it was last heard. [The journal of homing](../homing.md#a-memory-is-no-proof) has the options.

**Test.** `client/session/steered_test.go`, `client/kept_node_test.go` and `js/client/test/homing.test.ts`. Those that demanded the old memory now demand this one.

**Cost.** An app that does not list its nodes pays a forwarded backlog and a second handshake at each return.
