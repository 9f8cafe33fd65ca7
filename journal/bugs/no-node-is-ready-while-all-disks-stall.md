# No node was ready while all disks stalled

**Found** by an independent test of the fix to [devices that stayed at a stalled disk](devices-stay-at-a-stalled-disk.md), by a model. No release has it.

**How it showed.** The disks of all three nodes hung for 15 s, as shared storage does, while a tablet wrote. After six seconds every node failed `/readyz` and sent its devices away, although each still answered reads. A load balancer would have had no node left. In release 0.4 all three stayed ready.

**Cause.** A stalled node sent its clients away whenever another node led something. It did not ask whether that node was any better off.

**Fix.** A node whose log has waited a second for its disk already says in its heartbeats that it should lead nothing. A stalled node now keeps its clients if all the nodes that it hears say so. No message has changed.

To ask the other nodes with a call was rejected: the watchdog would have had to wait for them, and an answer may need their disks.

**Test.** `TestNodesWhoseDisksAllStallKeepTheirClients` in `internal/replication/cluster`.

**Cost.** The heartbeat says the same of a node that is draining, starved or short of disk. So a stalled node also keeps its clients, as in release 0.4, if all the others are in one of those states.

It left [a gap while nobody writes](no-node-is-ready-while-all-disks-stall-and-nobody-writes.md).
