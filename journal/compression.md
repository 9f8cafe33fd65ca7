# Compression on the device's socket

> **Replaced** by [the link](link.md#bytes). A device now always compresses its edits, once, and nodes forward those bytes. The figures below are why.

## The problem

Tablets are on mobile links. A backlog of 2,000 edits is over 100 KB, a device that returns is also sent its crewmates' backlogs, and
a first download of 5,000 records is 2.7 MB. On a slow link those bytes are nearly all of the wait, and we had measured only on fast ones.

We tried WebSocket's `permessage-deflate` against none. It costs the SDK no code, since browsers and Node's `ws` offer it by themselves.
Each message is compressed alone, at the fastest level, and the node leaves out those under 4 KiB. That size was not tuned.

Every figure is from local nodes on a busy shared machine. The two ways ran in turn, three times each, and a cell has the range. Every
run of the fleet was checked, and none had a violation.

## On a slow link it halves the wait

One depot of 300 devices, of which 100 return in 10 s with the storm's backlogs. Each has 1 Mbit/s and a round trip of 100 ms
(`fleet.link`). The download is the TypeScript SDK's, through a proxy that throttles it and adds 100 ms.

| | None | Compressed |
|---|---|---|
| Bytes up, and down | 6.6 and 87 MB | 3.1 and 42 MB |
| Synced p50 | 1.7-1.8 s | 0.9-1.0 s |
| Synced p99 | 6.3-6.4 s | 3.0-3.1 s |
| Live ack p99, which waits behind others' changes | 1.7 s | 0.55-0.59 s |
| First download, bytes | 2.72 MB | 1.42 MB |
| at 1 Mbit/s | 22.1 s | 11.6 s |
| at 10 Mbit/s | 2.4-2.5 s | 1.4 s |
| with no throttle | 96-147 ms | 157-226 ms |

The fleet's text is 8,192 made-up words, and we feared that it flattered compression. So we ran all of that again with notes and captions cut from
*Tom Sawyer*. It shrank slightly more: 83 MB down became 40, the download 1.37 MB, and synced p99 went from 5.8-5.9 s to 2.8.
One novel is not an inspector's notes, and ids, numbers and names were still generated.

## It costs CPU that a storm needs

| | None | Compressed |
|---|---|---|
| [A small storm](fairness.md#an-ordinary-storm-is-no-worse), on loopback: server CPU an edit | 24-26 µs | 31-33 µs |
| Its synced p99 | 40-62 ms | 1.5-2.1 s |
| Its live ack p99 | 21-29 ms | 150-202 ms |
| The depot on slow links: server CPU | 2.3-2.5 s | 3.5-3.7 s |
| `backlog.yaml`: edits a CPU-second | 84,000-96,000 | 72,000-89,000 |
| 6,000 idle connections | 200-236 MB | 231-240 MB |
| with TLS | 263-275 MB | 290, 290 and **329** MB |

An edit is inflated once, and then compressed again for each of about 13 followers. The storm had its servers' four cores
nearly full already, which is why 28% more CPU made its tail so much longer. The idle devices compressed even their smallest messages, as a browser may.
The library then keeps a 4 KB buffer for each connection.

## The choice

**Off by default, and `--compress` turns it on.** It lowers one target and can break another, the 300 MB. But an operator whose devices have
10 Mbit/s or less, and whose nodes have cores to spare, should turn it on. Devices need no setting, and a cluster's nodes need not agree.

| Not built | Reasoned |
|---|---|
| Keep a context between messages | It would shrink small messages too, but takes 1.2 MB a connection: 7 GB for 6,000 |
| Compress a change once for all its followers | It would save most of the CPU. The library cannot send a message that is already compressed, so it needs a new frame, and an inflater in the SDK, which has 5 KB to spare |

## What it opens

- **Bombs.** Every limit and budget reads from the inflater, so it counts inflated bytes. A test sends 64 MiB of zeros, with a token and without.
  But no limit is on bytes a second, so a writer on a thin link can now load a node as one on a wide link always could.
- **Secrets beside an attacker's bytes.** The TypeScript SDK already sent each token in a message of its own. The Go client did not, and now does
  when it compresses. Two spaces' changes can still share a message: [security.md](../docs/security.md#what-is-not-protected) says what that allows.

The SDK in Node is tested against a node with `--compress`, and the fleet ran the Go client against one. No browser was tried.
