# What a device's socket costs

## The problem

A live edit is written to about 14 devices. Each write started a goroutine, which took the WebSocket library's locks, filled its
buffer and blocked in the kernel: 17 to 21 µs, where a bare write to a socket takes 10 to 12. To afford that, a node
[paced](packets.md) those writes to 1,500 a second for each core, and so colleagues saw an edit after 750 ms at p99. An idle
connection held 23 KB of heap and stack, 8 KB of it the library's two buffers.

## Writing

A write that may block needs a goroutine of its own, or one stalled tablet holds up everybody. The usual Go WebSocket libraries
block, and so does `crypto/tls`. So we put a connection *under* TLS whose writes never block. It tries the system
call once, and only if the kernel is full does it keep the rest and start a goroutine. `gobwas/ws` does the handshake and the framing, since it
leaves buffers and I/O to its caller.

Now one goroutine writes changes to all the devices that have any, in rounds 5 ms apart. A verdict or a Pong is written by the goroutine that
made it. Of the CPU in a round, nine tenths is the `write` call itself (a profile of `lab/bench/node live`), and about half of that is the
receiving side of loopback, which a real network charges to another machine.

We did not build io_uring, or use an event-loop library such as gnet or nbio (reasoned). `perf` put 87% of a write's time in the kernel
inside TCP, which batching calls would not save. An event-loop library would also need a TLS stack of its own, and a second port or HTTP server.

The pacer stays, at ten times its old rate, which is above what the whole fleet needs on 12 nodes. It is for networks that charge by the packet.

## Waiting

We built three ways for an idle connection to wait. `lab/bench/node idle` ran them side by side on one busy machine, twice,
with 6,000 devices that each ping every 30 s. The node still had its old replication engine, whose ticks are in every figure.

| | Cores | With TLS | Heap and stack for each, KB | With TLS | Resident, KB | With TLS |
|---|---|---|---|---|---|---|
| coder/websocket, before | 0.064, 0.068 | 0.064, 0.066 | 23.3 | 25.8 | 35 | 48 |
| A fresh goroutine for each wait, so that its stack is the smallest | 0.054, 0.058 | 0.065, 0.069 | 7.9 | 14.4 | 15.5 | 30 |
| The same, with system calls that bypass Go's scheduler | 0.049, 0.049 | 0.053, 0.060 | 8.0 | 14.4 | 16 | 30 |
| No goroutine, and an epoll set of our own | 0.057, 0.060 | 0.064, 0.069 | 5.6 | 12.2 | 13.4 | 27 |
| **One goroutine that stays**, bypassing the scheduler | 0.036, 0.038 | 0.042, 0.045 | 10.0 | 16.8 | 21 | 34 |

We had expected epoll to win, as it does in the well-known accounts of a million sockets. It saved 4.5 KB, and cost the most CPU. An idle node's CPU
is not work but waking up: starting a goroutine wakes a second thread to look for more work, and then its stack has to grow again. The goroutine that
stays is also the simplest, and is the same on macOS. Two details keep its stack at 4 KB. It starts after the Hello, since checking a signature grows
a stack. And it waits below TLS, since the collector shrinks a stack only if under a quarter of it is in use.

Bypassing the scheduler means `RawSyscall`, on Linux alone. An ordinary call tells the runtime that it may block, and that wakes the monitor thread.

## Giving memory back

Resident memory was twice what was in use. **A wrong guess:** we thought that Go would return the rest within a few minutes. After six it had
not: 33 KB for each connection with TLS. So a node now does that itself once it has gone quiet.

## What is left

- TLS holds 7 KB for each connection, in buffers and cipher states that `crypto/tls` does not let us reach. Its read buffer also keeps the size of
  the largest record that it has seen, so a device that has sent a backlog holds about 16 KB more until it reconnects (reasoned; the benchmark's devices send none).
- The aim of 8 KB is out of reach with a goroutine. Besides its 4.5 KB, a connection has about 5.5 KB in some thirty small objects.

## Running out of descriptors

A node took 50,000 devices whatever its limit on open files, and a node that cannot open a file stops. Telling devices to go elsewhere is not enough by
itself, since that needs a connection, and so do the HTTP API and attackers. So there are two limits. Above the first, a device is told to try another node.
Above the second the listener stops accepting, and what remains is kept for the disk and the peers.

### The reserve was not enough

Under overload on real machines, three nodes with a limit of 20,000 died of `too many open files` within seconds of each other. One had 19,043 open when last asked: 15,179 devices, about 1,800 TLS
handshakes, and about 2,000 others against a reserve of 1,250. Nobody listed the descriptors, so the shares below come from the goroutines and the code.

| User | Could take | Now |
|---|---|---|
| Pebble's open tables | 1,000, even where the whole reserve was 512 | Two thirds of the reserve, up to 1,000 |
| Files of the log | About 130 | The same. The reserve is 1,500 |
| `pause.Yielder` | A pipe, so two, for each computation that was yielding, and closed only by the garbage collector. One dump has 137 at that instant | One pipe for all |
| Pebble's read-ahead | One more for each scan of a table | None, but for compactions |
| Tables that reads keep open, and downloads of files | No bound | No bound |

The pipes were on nobody's list of suspects, and they grow with overload, which is also when the listener fills. So a better estimate is no fix: the next forgotten user would stop a node again.
Now whatever the disk opens, and the listener itself, answers `EMFILE` by closing the newest hundredth of the connections and trying again. The listener replaces none for five seconds.
Counting every descriptor through one semaphore was the other option. It would have had to reach into Pebble, the S3 client and the resolver, and a read that holds one table and waits for another can deadlock.

One node with `ulimit -n 400`, 64 shards and 1,500 devices died within seconds of the storm, with 189 tables, 152 sockets and 35 ends of pipes open. It now has 3 ends of pipes, closes some connections, and goes on.
