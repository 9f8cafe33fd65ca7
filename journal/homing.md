# Going back to the same node

## The problem

On 48 real nodes an edit cost 350 µs, twice what it costs on 9. Links between nodes and handshakes each took a tenth of the CPU, and deciding took under a quarter.
With three nodes, a third of first connections reach the shard's leader by luck. With 48, one in 48 does. So nearly every backlog was forwarded, nearly every catching up was pulled from afar,
and then the device was [moved](steering.md) and shook hands again. A move lasted for one connection, so a dropping link paid at every drop, until it stopped offering to move and was forwarded for good.

That run also counted 2.1 million reconnections in 200 s, which we first took for handshakes. But the fleet counts each attempt that fails while a link is down, and a local run had about four of those for each outage of a link. They never reach a node.

## The design

**A device dials first the node that it was last steered to.** Its own URLs follow in [the same race](dialling.md), which removes the objection that we once had: a dead node now costs half a second, and not a timeout.

| Question | Answer |
|---|---|
| When is the node forgotten? | When something shows that it is the node's fault: another opens first or answers a test of the link, or the node sends the device away. A race that nobody wins is an outage, and changes nothing |
| And a node that accepts and then hangs up? | It is given up after three such connections in a row. One would be enough on a good link, but a dropping link ends many early |
| A node that refuses the connection? | The next two candidates follow at once, with no pause. Those failures do not count as a failed race, which would have tripled the half second after every outage |
| Is a memory as safe as a move? | Not by itself. A move is the cluster's word of a moment ago, and an address may since have passed to another cluster, or to a restored copy of this one. So a remembered node's refusal is never acted on, and only the app's own URLs can make a device start over. The note is tied to the app's URLs and home, never gives up TLS, and lasts 30 days |
| What is still weaker? | Whoever takes over a node's name within 30 days, and gets a certificate for it, is shown tokens. And an old cluster that is left running keeps its devices when the app's name is pointed elsewhere. The guides say so |
| Why not remember any node that has served the device? | Without steering, a restarted node would then never get devices again. One whose own URL happens to be the leader is steered once after its next drop, and remembers from then on |

One rule went: a device on a dropping link offers to move again, since one move now lasts. Its tests in both clients went with it.

The fleet's absent devices never connect before they leave, so the fleet writes the note that they would have. [Its guide](../docs/fleet.md#what-is-easier-than-in-the-field) says how. The gain below assumes that leaders stay put during an absence.
A device whose leader has changed pays what every device paid before.

## What remembering gained

Twelve local nodes with TLS and 24 shards served 1,200 devices on the national mix of links. Of those, 400 returned with 600 edits each. The two runs were side by side on an overloaded machine, so only the counts mean much. Neither had a violation.

| In the 26 s from the first return | Before | After |
|---|---|---|
| Moves for each return | 0.92 | 0 |
| Handshakes for each return on a good link, with its move | 1.92 | 1.00 |
| Bytes between nodes, with replication and live edits | 170 MB | 106 MB |
| The difference, for each return | | 159 KB |
| The servers' CPU | 42.8 s | 38.7 s |
