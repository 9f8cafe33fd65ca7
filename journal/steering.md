# Serve first, steer afterwards

## The problem

The storm's p99 time to synced was 168 ms with a round trip of 3 ms, and 1.13 s with TLS and 60 ms. Real devices are the second kind. Their median
was 681 ms, which is eleven round trips, and the servers were not the cause. So we counted:

| | Round trips |
|---|---|
| TCP, TLS, the WebSocket upgrade, and a Hello that is answered with `moved` | 4 |
| All of that again at the shard's leader, answered with Welcome | 4 |
| The backlog, and what the device missed | 1 or more |

[Steering](packets.md#forwarding-against-steering) doubled the handshake, and put it before the one thing that the user is waiting for. Reading the SDK showed worse. It sends
its backlog right behind its Hello, so it began each upload twice. The fleet's devices wait for Welcome, and had hidden that.

## Options

| | |
|---|---|
| The device remembers its node | Reasoned: it saves the same four round trips. But a node that died during the outage then costs its devices a whole timeout, and the memory must outlast days of failed attempts. It was [built later](homing.md) |
| Move at once if the device is near, and later if it is far | Reasoned: it would keep our figure at 3 ms. No real device is near, so we would be measuring a path that nobody takes |
| **Serve it where it arrives, and move it once it is idle** | Built. Any node could already forward, and a device already had to follow a leader that changed. The gateway lost a code path |

A device is moved within about 10 s, unless it is sending, waits for verdicts or has yet to catch up. One that syncs and hangs up is never moved at all.

## What it broke

A node lets two backlogs at a time through to a shard, so that live edits pass them. With steering, one node did all the asking. Now thirty do, which
would put sixty backlogs ahead of a live edit. That had always been so without `--steer`, and we had not seen it. So the leader itself now has
[only two large commands](../internal/replication/cluster/worker.go) in its log and unapplied. This was reasoned and then tested, and not measured by itself.

## Measured

Moving at once (`e0a3f74`) against moving afterwards (`dfa00bc`), in turn, on a 32-core machine that ran nothing else. There were 12 nodes of 2 cores, with half the
fleet's load for each, and crews of 500 records. Returning devices had a round trip of 60 ms, and no TLS. Times are in milliseconds, and no run had a violation.

| The storm, for 30 s | Synced p50 / p99 / slowest | Live ack p99 | Server CPU, s |
|---|---|---|---|
| At once 1, with a busy host | 451 / 581 / 1,300 | 66 | 401 |
| Afterwards 1 | 250 / 284 / 389 | 17 | 437 |
| At once 2 | 431 / 462 / 519 | 15 | 416 |
| Afterwards 2 | 251 / 295 / 465 | 20 | 445 |
| At once 3 | 432 / 470 / 531 | 17 | 441 |
| Afterwards 3 | 252 / 294 / 432 | 21 | 437 |

The median fell by three round trips, as counted for a connection without TLS. It costs perhaps 5% more CPU, and 4 ms at the live acks' p99.

| Long offline: 12 million edits in 15 s | Synced p50 / p99 / slowest | Live ack p99 | Server CPU, s |
|---|---|---|---|
| At once 1, with a busy host | 581 / 1,910 / 7,800 | 598 | 391 |
| Afterwards 1 | 303 / 1,480 / 9,150 | 578 | 409 |
| At once 2 | 481 / 1,680 / 8,720 | 725 | 377 |
| Afterwards 2 | 290 / 825 / 4,440 | 254 | 352 |
| At once 3 | 466 / 991 / 4,100 | 367 | 312 |
| Afterwards 3 | 293 / 1,380 / 15,590 | 655 | 400 |

In overload only the median is clearly better. The tails overlap, the worst of them is the new design's, and the generators were themselves 130 to 500 ms late at p99.

On [30 real machines](thirty-nodes.md#the-last-pass-at-full-size), with TLS and 60 ms, the median fell from 681 ms to 452, which is the four round trips. **The p99 did not fall:** it was 1.13 s, and is 1.26.
That tail is not handshakes, and we had hoped that it would move with them. With a round trip of 3 ms the median went from 32 ms to 44. The two passes were on different machines, and the second's were noisier.

The second handshake is put off, not saved. An edit that is made during it waits, and the app sees its status pass through `connecting`.
