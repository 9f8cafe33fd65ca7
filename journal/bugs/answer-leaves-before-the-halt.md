# A device could wait for ever on a connection that still answered Pings

When a node cannot decide all of a push, it ignores later ones until the device rewinds. It queued its answer, released the connection's lock, took the lock again, and only then halted.
Any other goroutine could write the answer in between. If the decider was then off its core for a round trip, the device's Rewind and its next push came first, and the halt dropped that push.
The device waited for verdicts, and the node for a Rewind. No work was lost, and a new connection would have sent it.

Neither client has a timer for this, by design: a backlog may wait long for its turn, so a device gives up only on a node that answers no Ping.

The answer is now queued and the connection halted under one hold of the lock. `TestNoAnswerCanLeaveBeforeTheConnectionHasHalted` failed 10 times in 10 before that.

## What it explains

We found it by reading both clients and the gateway for a wait with no timer, after three stalls that had never recurred. We found no other.
With a pause of 50 ms planted at that point, a device that rewinds at once hung. With none, 180,000 rewinds on busy cores did not.

- **A Go device across a restore, and a device after two nodes were killed.** Both were on struggling machines, at moments when pushes are decided in part. So it fits, but nothing proves it.
- **The test of devices on bad links** needs no stall to time out. It takes 8 to 12 s and has 80. After the fix, 4 of 20 copies ran out of time beside all the other suites on six cores.
  We then timed each step of 24 copies on three cores. They took 45 to 66 s, spread over their 500 steps, and no single wait was over 8 s.
