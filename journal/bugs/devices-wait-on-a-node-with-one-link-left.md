# Devices get no verdicts from a node that has lost all its links but one

**Found by** an independent test of the core.

**How it showed.** One node of five could reach only one peer. A few of its devices got no verdict for as long as that lasted, although the other nodes took edits to their spaces.

**Cause.** A node relayed a request only through members of the shard's own group. Its one peer had no replica of some shards. It could reach the others, so it kept its devices.

**Fix.** If it can reach no member, a node relays through any other node. Live changes had the same gap, since they come on a stream from a replica, and streams are not relayed. While it can reach no replica of a shard, the node now asks once a second where each followed space's log ends, and its devices fetch what they lack.

To send the devices away would have been simpler, but does nothing for one that knows of no other node, or for HTTP.

**Test.** `TestANodeWithOneLinkLeftServesEveryShard` in `internal/node`.

**Cost.** During such a fault, those changes come a second or more late, and each followed space costs a read a second.
