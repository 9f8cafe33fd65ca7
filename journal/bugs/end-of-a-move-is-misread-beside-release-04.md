# Beside a node of release 0.4, the end of a queued move was misread

**Who found it.** A model, on reading every change to a format since the commit that became release 0.4. It was never released.

**How it showed.** It was not seen in a run, since the rolling upgrade started from release 0.3, which has no queued moves.

**The cause.** The fix for a reused number put the edit's digest in the middle of the field in which a carrier tells the leader how a move has ended. That was allowed while node protocol 21 was unreleased.
A leader of 0.4 would read the digest as the code of a refusal. A later leader would find no digest in what a carrier of 0.4 sends, and would ask for the move again and again.

**The fix.** The digest is the field's last member, which release 0.4 does not read. A leader takes a field with no digest by its number alone, as 0.4 did. So a node of 0.4 keeps its own hole until it is upgraded, and queued moves work throughout.
A gate was the other option. It would have left the hole open on upgraded nodes too, until the last was done.

**The test** is [`moved_test.go`](../../internal/shard/decide/moved_test.go), which has the bytes that 0.4 sends. The fix costs nothing.
