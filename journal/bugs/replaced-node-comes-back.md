# A machine that had been replaced woke up and voted as its replacement

**How it showed.** A node hung, and an empty one was started at its address. When the old one woke, both sides of a partition had a quorum, and 11 of 23 acknowledged edits were lost.

**Cause.** The handshake took any process other than the last one for the newer, and believed whichever address a caller claimed.

**Fix.** The process at an address is the one that answers there, so a new caller is checked by dialling back. The process before it is never heard again, and is told to stop. Hellos pass the superseded processes on, so a peer that restarts learns of them again. A link that reaches another node than the one dialled carries no replication. Nodes [also store them](replaced-node-heard-after-restarts.md).

**Test.** `TestAReplacedProcessThatWakesIsNeverHeardAgain` and `TestANodeThatAnswersAtAnothersAddressIsOnlyAGuestThere` in `internal/replication/peer/peer_test.go`.

**Cost.** One more handshake after a restart. Each node must be able to dial every node that dials it. The hello is up to 2 KB longer.

**Review.** The tests were seen to fail with succession, the lists in the hellos and the check of the dialled address each taken out.
