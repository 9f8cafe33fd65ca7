# What waits when a zone is lost

## The problem

The target is a p99 of 3 s, and 10 s for the slowest, while a zone is killed or cut off for 20 s. At full size we had 99 s, and a zone that was cut off cost many times what a killed one did.

On one machine, `lab/bench/zones -faults cut` has the kernel drop a zone's packets. A frozen process is no stand-in, since its kernel still answers and it does no work.

## What waited

1. **Each device of the lost zone shook hands up to four times.** After a cut it opened a socket to test its link, closed that, and opened another to the same node. That node seldom had its shard, so its work was forwarded until it was moved to the deputy. Later it was moved back.
   A kill needs no test, which is why it cost less. In the first six seconds of a cut, handshakes and greetings took a third of the survivors' CPU.
2. **One survivor inherited far more than the rest.** Deputies were spread for the loss of one node. With a zone gone, the fullest of 40 survivors led 10 shards, where the mean was 6.4.
3. **Catching up was bound by Raft's rounds.** A shard's lane has 16 places, and each page held one for a whole round. On real machines commits took 50 to 140 ms during a fault, and 3,200 pages stood in one node's lanes.
4. **A hub that had attached to a distant source stayed there,** although its own replica had since become current, or even the leader.
5. **A node that was cut off filled its core** by asking who leads each shard, 50 times a second.
