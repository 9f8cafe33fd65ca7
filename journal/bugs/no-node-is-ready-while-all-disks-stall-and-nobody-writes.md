# No node was ready while all disks stalled and nobody wrote

**Found** by reading the fix to [the same stall under writes](no-node-is-ready-while-all-disks-stall.md), by a model. No release has it.

**How it showed.** In a test, the disks of three nodes hung while each had a read under way. Nodes then failed `/readyz` and sent their devices away, although the others were no better off.

**Cause.** A node that only reads tries a sync, to tell a hung disk from much work. The replication core never hears of that sync, so the node's heartbeats went on saying that it was fit, and the others took it for a refuge.

**Fix.** The node tells the core of any sync that has taken a second, and the core then says in its heartbeats what it says for a sync of its own records. No message has changed.

**Test.** `TestNodesWhoseDisksAllStallWhileNobodyWritesKeepTheirClients` in `internal/replication/cluster`.

**Cost.** A node takes no leadership for five seconds after such a sync, as after any other that is so slow.

**Review.** A second model made every sync of three real nodes take 18 s, while they were only read. One or two failed `/readyz` for up to five seconds, but never all three, and all were ready again while the stall lasted. With one slow disk and writes, that node lost its shards and its readiness, and got both back. The test passed 24 times on three crowded cores.
