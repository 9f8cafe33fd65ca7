# The round trips of a return

**Decision.** Hello, the Follows and the first push stay in the first flight after the WebSocket opens. Nothing goes into the request that opens it. The Go client does not wait for the answer to that request, if it has reached a node directly.

## The count

We traced the frames of the fleet's devices, with TLS, on an idle cluster. The link had a round trip of 60 ms, 5 Mbit up and TCP's slow start. A backlog of 600 edits is about 25 kB.

| Round trip | Ends at | |
|---|---|---|
| 1, 2, 3 | 190 ms | TCP, TLS and the upgrade |
| 4 | 265 ms | Hello, the Follows and 12 kB of the push go up. Welcome and the first of the missed changes come down |
| 5 | About 360 ms | The rest of the push, which TCP's first window could not have carried either, and its verdicts |

The median was 0.41 s and the p99 0.52 to 0.57 s, so the rest is the time to decide. We had guessed that the push waited for Welcome, and that a barrier followed the verdicts. Neither is so in the fleet or in the SDK.

## What was cut

The Go client's `Sync` did wait for the verdicts before it sent its barrier, and then asked about erasures 32 records at a time. The barrier now travels beside the edits, and the call ends once the feeds have brought those.
A second barrier still follows any edit that was rejected, or that has no place in a feed. The questions share one frame.
Without TLS, a return with 20 edits fell from 4.2 round trips to 3.4, and one with 600 from 4.6 to 3.7 (`BenchmarkReturn` in `client`).

**The upgrade's round trip.** Frames may not follow the request at once, since a proxy may drop them. But TLS can show that there is none: the Go client offers the ALPN protocol `shapeshift`, which only a node chooses.
It then sends the request, Hello and the push together, so the third round trip above is gone. Browsers and Node's WebSocket cannot do that, so the SDK still takes all five.
On the slice, Hello now leaves after 127 ms and not 188. `tunnel.yaml` with TLS, whose link has a round trip of 600 ms and drops every 5 s, took 25 s in place of 33.

**A round of Raft before the first push.** The gateway asks whether a connection's first push has been decided before, and that was a linearizable read. It now looks at its own replica first, and confirms only what it finds there.
We have not measured that by itself. It saves one round trip between nodes, which is 2 ms here, and far below the noise.

## What was not built

| Option | Why not |
|---|---|
| Hello and the push in a header of the upgrade | Proxies allow about 8 kB of headers, which is 4 kB of push beside a token. The median backlog would still need two more flights, so only the smallest would gain. A browser can set only the subprotocol, and fails the handshake if the node is too old to name one |
| Frames directly behind the upgrade's request | RFC 6455 forbids it, a browser cannot do it, and a proxy may drop those bytes. It is now done where TLS has agreed on it |
| A larger first window | TCP's own is 14 kB, so it would save at most 25 ms here, and lengthen the queue on a slow link |
| TLS early data | Go's TLS does not have it |

## Idle connections

Devices pinged after 30 s of sending nothing, which is just too late for a load balancer with a timeout of 30 s. A shorter wait alone would have made every device dearer, by a fifth at 25 s.
But a balancer is content with bytes from the node, and only the node's own timeout of 90 s needs any from the device. So a device now pings after 28 s of hearing nothing, or 56 s of sending nothing.
By that arithmetic a device whose crew is at work pings about half as often as before, and one that hears nothing at all 7% more often.
