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
| What is still weaker? | Whoever takes over a node's name within 30 days, and gets a certificate for it, is shown tokens. An old cluster that is left running keeps a device [for a while](#an-old-cluster-kept-its-devices) |
| Why not remember any node that has served the device? | Without steering, a restarted node would then never get devices again. One whose own URL happens to be the leader is steered once after its next drop, and remembers from then on |

One rule went: a device on a dropping link offers to move again, since one move now lasts. Its tests in both clients went with it.

The fleet's absent devices never connect before they leave, so the fleet writes the note that they would have. [Its guide](../lab/fleet.md#what-is-easier-than-in-the-field) says how. The gain below assumes that leaders stay put during an absence.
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

## Why a return dialled four times

In the real run, a return's dials followed its wait for a socket: 1.2 if that was under half a second, 2.1 under one, and 3.1 under one and a half. So they were the first race, and not lost connections.

Our first guess was to have a node drop the handshakes of a race's losers unserved. It did that already. A dump of one node showed the cause: **1,038 handshakes stood at [our own turnstile](bugs/one-killed-node-stops-the-cluster.md).**
It admitted 3 ms of them in each round of the scheduler, however long the round. So their share fell just as the node grew busy. And it serves the newest first, so a device's later dials, to wrong nodes, overtake the one to its own.

It now admits 300 for each core and each second of the last round, and 45 at most. That is about a seventh of a core (reasoned), and lengthens a heartbeat's wait by as much.

Three nodes of one core served 9,000 devices, of which 2,400 returned in 15 s, which is more than they can decide. The figures are for good links, from single runs on an overloaded machine. All have the memory.

| | Dials for each return | Until Hello, p50 and p99 | Moves |
|---|---|---|---|
| Shared cores, with a starved generator: before | 3.41 | 3.4 s, 10.9 s | 437 |
| The same, with the share (and a limit of 75) | 2.90 | 2.2 s, 8.0 s | 281 |
| Cores of its own: before | 1.93 | 0.67 s, 4.9 s | 294 |
| With the share | 1.00 | 0.14 s, 0.39 s | 0 |
| With the share, and more time for the remembered node | 1.56 | 0.27 s, 4.7 s | 621 |

The last two rows have the same server, and the last decided far fewer edits, so the host's noise is as large as the gain. The third and fifth runs were stopped before their slowest devices had synced, and none of the last three was checked.

| Other options | |
|---|---|
| If a rival wins slowly, wait as long again for the remembered node | It is the last row, and showed no gain. The commit is "Give the remembered node more time when its rival was slow too" |
| Lengthen the steps of the race once TCP has answered | The kernel answers for a frozen process too. With a zone of 16 nodes frozen, one device in 80 meets four in a row, and doubling steps would take that from 2 s to 4 s (computed) |
| Resume TLS on any node | That needs one certificate for all nodes, and then works already. With a certificate for each, a device now returns to the node that gave its ticket. Resuming saves only the signature, which is 16 of a handshake's 120 parts in the real profile. The key exchange is 56 |

## A lost zone

`make bench-zones` was not run, for want of quiet cores. In its place, six small nodes lost a zone while 600 devices returned over links of 60 ms. Old and new ran side by side, as the machine's load rose from 190 to 500. These are p99 times to synced, in seconds.

| | Old | New |
|---|---|---|
| Killed | 0.9, 3.6, 9.4 | 1.0, 3.8, 9.9 |
| Frozen | 2.0, 11.0, 6.5 | 2.0, 10.9, 12.5 |

Three earlier pairs had servers from different commits. A kill gave 1.0, 1.0 and 1.0 against 1.0, 2.0 and 1.6, and a freeze 1.7, 2.0 and 1.9 against 2.1, 2.3 and 1.9. We did not find out whether those differences were the servers', the host's or ours.
The lost zone happened to lead half of the crews, so half of the first dials went there, where a third had. In the quietest pair, a device whose first node was dead synced in 432 ms at the median, against 569, since it no longer pauses.

## An old cluster kept its devices

At first each Welcome renewed the memory. So if the app's URLs came to name a restored cluster while the old one ran on, a device went on sending its edits to the old one for good, and showed `synced`.
Release 0.3 did so only until the connection dropped. Once a device reaches the restored cluster, it sends again its latest 4 MiB of edits for each space, so the loss grows with the length of the stay.

Now only a move from one of the app's own URLs begins a lease, of 30 to 60 minutes. After it, a device may use the node for one launch and one to five minutes, so a return is as quick as before.
It then waits until one of its own URLs opens, and comes in by that. This bounds a connection to a steered node too, which release 0.3 did not.

| Option | |
|---|---|
| Ask the app's URLs before using the node | It alone protects the token and the first backlog, but it puts the second handshake back into every return |
| Send a second Hello to the app's URLs, and compare clusters and epochs | It saves two handshakes and keeps the connection. But it needs a second kind of session in both clients, and does not show that the node's name is still the cluster's |
| Hang up when the lease ends | A device whose own URLs are down would give up a node that works |
| **Open a socket to the app's URLs, and then hang up** | Built. It costs three handshakes in about 48 minutes, or about 600 a second for 600,000 devices (computed). A wave of returns brings its share within five minutes, which no run has measured |

A device that returns for less than its grace loses its note, and its next return is forwarded.

## What is left

A wrong first node costs what it did: a forwarded backlog, a distant catching up and a second handshake. That is now paid by new devices, and by those whose leader has changed. So leaders that stay put are worth more than before.

## A memory is no proof

The lease did not stop the first backlog from going to a superseded cluster, where 22 to 25 of 60 acknowledged edits were lost for good. Nor did it stop a token from going to whoever had a removed node's name.

A device now keeps a node across launches and outages only if that is among the app's own URLs. It trusts any other for two minutes after it last heard from it, which covers a link that drops.

| Option | |
|---|---|
| The node proves itself in its first frame, with a key that came with the move | It costs no round trip, and stops the stranger. But a superseded cluster has the key too, and nodes share no secret today |
| `restore --since` has the old cluster turn devices away | The old cluster may be out of reach, and a rehearsal would stop the real one |
| Ask the app's URLs whether the node is still theirs | It saves the forwarding, but not the handshake, and [steering](steering.md) found that a second handshake before the backlog is worse |
| **Believe only the app's URLs** | Built. It removes the note's life, its check of TLS and the overdue launch |

An app that lists every node loses nothing, and the fleet does so. One that gives only a load balancer's URL, with `--steer`, is back at the "Before" of [the first table](#what-remembering-gained): 1.92 handshakes for each return, and 159 KB more between nodes. That was not measured again.
