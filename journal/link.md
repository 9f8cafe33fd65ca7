# The link

**The problem.** A technician at a tunnel mouth has 128 kbit, a round trip of 600 ms, and connections that last 5 s. With 3,000 edits pending, none of 20 devices got one edit
through in 200 s. A push counted only when all of it had arrived, so each connection sent the same bytes again. Smaller pushes alone gave about 120 s, because the wait between
connections kept growing while the device made progress. On a steady 256 kbit link, a live edit's ack waited 3.4 s behind bulk data.

[The protocol](../spec/protocol.md#the-link) has the rules that replaced this, and [the performance page](performance-of-0.1.md#on-a-slow-link) has the results, at `6e2d1e3`. The tunnel now takes 19 s. The slow storm then took 14.3 s, with acks of about 530 ms, and missed both its targets. [Sending fewer bases](bases.md) brought it to 10.7 s and 494 ms, and [a smaller window for bursts](#what-a-verdict-waited-behind) took the acks well under their target. This entry has the choices.

## Parts, or small pushes

Small pushes cannot carry one edit of 1 MiB, a page of records or a catalog entry, and they compress badly (see [Bytes](#bytes)). So any large frame is cut into parts, which the next
connection continues. A node keeps an unfinished upload only in memory, and another node fetches it from there. If it is lost, the device halves its pushes until one fits in a connection.
To store parts durably was reasoned about and not built: it would cost a replicated write for every few kilobytes.

## How much may queue

Each end sizes its window so that only so much data queues on the link. Everything urgent waits behind that queue, and a cut loses it. A smaller queue leaves the link idle more often.
We ran the fleet with three targets, side by side on a busy machine, once each:

| Queue | `slow-storm.yaml`: live ack p99 | `tunnel.yaml`: synced p99; KB up |
|---|---|---|
| 200 ms | 565 ms | 19.3 s; 149 |
| **100 ms** | 444 ms | 23.6 s; 141 |
| 50 ms | 348 ms | 24.9 s; 140 |

The target for acks is 500 ms. Those runs still had the fault that sent pages in place of the log, which is [below](#what-testing-from-outside-found). Without it, 100 ms gives 516 to 541 ms, a narrow miss, and 50 ms gave 430.
A first window of 8 or 6 KiB gave 485 and 508, in one run each. We did not take 50 ms, because the window cannot tell a queue from jitter, and a mobile link can have that much. That was reasoned, and [later measured for files](files.md#a-shorter-queue).

## Bytes

[Compressing each WebSocket message](compression.md) cost a node too much, since it did so again for every follower. Now the device compresses once, and nodes store and forward those bytes.
These are the bytes for each edit, over 3,000 edits packed by the TypeScript SDK:

| | Plain | Deflate | Deflate, in columns |
|---|---|---|---|
| Creates, 800 in a run | 76.4 | 41.3 | **33.2** |
| Creates, 25 in a run | 76.4 | 47.2 | 38.4 |
| Updates of four fields, 800 in a run | 59.6 | 24.5 | **17.8** |
| Updates, 25 in a run | 59.6 | 34.6 | 28.4 |

## Names

A frame in parts has a name, so that a later connection can continue it, and a pushed run has a digest, so that it need not be sent back. Both were SHA-256, which cost the SDK 2.8 KB.
But only the frames that a server sends hold what a stranger wrote, and a device need not work out their names. It only checks the CRC-32 that each ends with. A device's own names and digests are compared
only with its own others, so CRC-32s do for those. A digest also has the run's launch and number in it, so two runs that start at different edits of one launch cannot be confused, and those of two launches only by a chance of one in 2^48.

## What testing from outside found

The property tests passed throughout. Each of these was found only with the real SDK, a real cluster and a proxy.

| Symptom | Cause | Fix | Before | After |
|---|---|---|---|---|
| A first download of 5,000 records crossed the tunnel 1.46 times | We had assumed that replicas hold the same pages. One that skips a checkpoint gives the same records another position, so half of a page could not be continued at the next node | A device that holds half a frame is served from the shard's leader | 165 s | 124 s, and 1.09 times |
| One device in 20 took far longer than the rest, and was sent its own backlog | Its space was new. A cursor of 0 meant "I have no copy", so after a cut it got a snapshot of what it had just pushed | The snapshot of an empty space says so, and the device goes on from the log | 47 s; 215 KB down | 18 to 27 s; 4 KB |
| With TLS, Node sent 1.8 times the bytes | Node joined a window of parts into one TLS record, and a server can read none of a record until all has come | Records of 1,400 bytes | 32 to 34 s | 19 to 20 s |
| In the slow storm a few devices were sent 1.5 MB of pages in place of 0.5 MB of log | The size of the missed log was estimated from its positions. The space had begun with an import of a few huge edits | The bytes are counted before the pages are chosen | p99 48 s | p99 14 s |
| When breaks were silent, acks got slower and slower | A device doubled its patience after every silence, in case the link was only slow | Not after a connection that had brought verdicts or a Pong | Slowest 33 s | Slowest 9 s |

## Being fair to PouchDB

Our first run gave PouchDB 355 s on the steady link, and not one edit on the dropping one. That was our mistake: in Node it opens a new connection for every request, which a browser would not, and we had it
create its database again after each cut. With both mended, on 5 devices:

| Batch | Steady | Dropping |
|---|---|---|
| 25 | 209 s | 426 s |
| **100**, its default | 93 s | 209 s |
| 200 | 74 s | Not one edit in 600 s |

The comparison uses 100. An earlier prototype, through another proxy, had measured 144 s with batches of 25, and we could not repeat that. Jazz 2 ran with its defaults.

## Connections that barely outlast their handshake

A connection of 2 s with a round trip of 600 ms spends 1.8 s on TCP, the WebSocket, and one request with its answer. At 32 kbit, the rest is 800 bytes for both directions, of which the WebSocket's own handshake takes about 330.
Such a device got no edit through in 1,000 s. A token alone is 300 to 1,200 bytes, and the smallest part was 1,024.

| Ways to avoid sending the token on each connection | |
|---|---|
| Send Hello in the WebSocket's request | The answer comes a round trip sooner, but a push still cannot leave until the socket is open. Tokens would reach proxies' logs |
| A ticket that the server seals, as in TLS | It must hold the claims, so it is no shorter than the token. And the device must hear it, on a connection that has carried the token |
| A random ticket that the device chooses | It needs secure random numbers, which React Native lacks |
| **The token's last 24 bytes** | Chosen. They are part of its signature, so they are already secret, and the device need hear nothing |

These were reasoned. The node looks the token up and verifies it as usual, so revocation, expiry and changes of key needed no code. A ticket stands for one exact token. If it outlived a change of token, an edit could be rejected as
`forbidden` under rights that the app had since replaced.

Parts start at 64 bytes, and grow by half. That costs a few more messages, so it is done only after a connection that was lost having brought less than 2 KiB.
With the real SDK, three nodes and a token of 1,003 bytes, 300 edits crossed that link in 133 s, in one run. `npm run bench-links -w client -- brief` repeats it. On the tunnel's link the change made no difference beyond chance: a simulated edit of 1 MiB took
between 3% fewer and 11% more bytes, as connections varied from 4.7 to 5.6 s.

Reading the code for this found two more ways to stall. The TypeScript SDK sent its Holdings in a message after Hello, by when a node could have begun a large catalog entry again from its start. And a node that had exactly the bytes that a device expected said nothing, so the
device went on naming an older node as their holder.

## What a verdict waited behind

The slow storm's ack p99 was 494 to 510 ms, against a target of 500. We logged the server's window with each verdict, and matched that to the device's wait. The server took under 5 ms. The verdict waited behind a crewmate's backlog that was already on the link.
Each row is one run of a shortened storm on a busy machine, with about 1,570 live edits:

| | In flight at the slowest verdicts | Ack p99 | Synced p99 |
|---|---|---|---|
| Before. A connection that had only carried live changes still had its first window of 12 KiB | 13 to 16 KB | 485 ms | 10.6 s |
| A burst to such a device starts from 4 KiB | 11 to 14 KB | 428 ms | 10.5 s |
| The base delay leaves out a message's own sending time, and the window doubles only on long links | 7 to 10 KB | 354 ms | 10.6 s |

The second row disappointed us. The window estimates the queue as the present delay minus the *base delay*, which is the least that it has seen. But the base delay included the time to send one part, and a part is a quarter of the window. So a larger window hid a longer queue. That is also why a smaller first window alone had not helped before.
The slowest acks are now those of devices that are being [steered](steering.md) to another node, which takes three round trips.

## What is left

- If connections are shorter than [the stated minimum](../docs/reference/limits.md#the-shortest-connection), a device makes no progress. Near that minimum, a connection often sends again what the one before delivered, since it hears how much arrived only as it ends.
- A device keeps unfinished frames and its unechoed runs in memory. If the app is killed, it downloads that one frame again, and may be sent its last few runs back.
- A device's own small edits come back if they have been packed into a segment, or folded into pages, before its feed reaches them.
- Chromium does not let us choose the size of TLS records. With TLS it took 25 s and sent 1.3 times a steady link's bytes.
