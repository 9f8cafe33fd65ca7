# Networks that block WebSockets

## The problem

A tablet behind a proxy that refuses upgrades never synced. The replacement has to pass a proxy that buffers, a load balancer that sends each request to another node,
and React Native's fetch, which has no streams. It must not become a second way in with limits of its own to forget.

## The options

| Option | |
|---|---|
| Server-sent events, or a streamed answer | A buffering proxy holds them back, and React Native cannot read them |
| A whole short session in each request | No node would hold anything. But each request would check the token, follow every space again and lose its window, and files would need their own scheme |
| Sticky sessions | An operator would have to set them up, and would find out only from a tablet that does not sync |
| A second kind of connection in the gateway | Every write to a device would go through an interface, and the socket's guards against empty and tiny frames would be written twice |
| **The socket's own bytes in long polls, passed on to the node that has the connection** | Chosen |

Only the last was built. Package `polling` makes a `net.Conn` of the requests, and presents it to the existing handlers as an upgrade. So the limit on connections, the eviction of strangers, the
sizes of messages, the budget and the timeouts are the same code. Each request names its offset, so a proxy or the device may repeat it. The connection's name is a secret, and is in the body so that no access log has it.
A body is passed on 16 KiB at a time, since its sender may have no token.

## The windows collapsed

We thought that the transport could hide wholly behind the socket's interface. It passed every test on loopback, and was useless on a link with any delay. Each end's [window](link.md) shrinks when it sees a queue of
100 ms, or as little as 10 ms for files. With one request at a time, bytes wait up to a round trip for the next request, so the windows saw a queue on an idle link and fell towards 2 KB.

More requests at once would only divide that wait, and a browser allows six connections to a host. Instead a socket now says that it is batched, and the window takes its shortest round trip off the delay.

These are seconds, through nginx and the lab's link, from single runs on a shared and busy machine. The backlog and the download are 2,000 records, and the photo is 1 MB.

| Link | Work | WebSocket | Requests, at first | Less one round trip | And answers gathered | And two on the device |
|---|---|---|---|---|---|---|
| 10 Mbit/s, 60 ms | Download | 0.6 | 2.2 | 1.4 | 1.3 | 1.3 |
| | Photo, up | 1.3 | Over 35 | 3.6 | 4.1 | 2.9 |
| | Photo, down | 1.3 | | 5.4 | 2.9 | 2.3 |
| 2 Mbit/s, 300 ms | Backlog | 3.5 to 3.9 | 9.8 | 7.7 | 8.4 | 6.4 |
| | Ten edits in turn | 3.1 | 3.4 | 3.5 | 3.7 | 4.6 |
| | Download | 3.0 | 27.5 | 6.9 | 5.1 | 4.8 |
| | Photo, up | 7.0 | | 21.5 | Over 25 | 14.2 |
| | Photo, down | 7.0 | | | | 11.6 |

An empty cell was not reached before the run ended. The last two columns are further changes, and both are kept. A waiting request was answered with the first message of a burst, and the rest waited a round trip,
so a bulky answer now waits 10 ms. And one round trip was too little for files, whose window measures both directions: it sat at 4 KB, with answers taking just over two round trips.
With one request at a time the link idles for a round trip after each batch, so about half of a socket's rate is what this design can give without a longer queue.

## They collapsed again when requests became slower

The test of a proxy that ignores upgrades, which takes 21 s, once ran out of its 120 s on a busy machine. We looked for a wait with no timer, in the fallback and in the node's half of it, and found none.
We also suspected that a node had failed to start, and that fake timers had leaked between tests. Then we logged every request of 60 copies on six cores. In 144 runs the photo of 700 KB went up in 2 s at the median,
in 16 to 24 s three times, and once in 60 s. Nothing had stopped: the window sat at its least, 2 KB, and moved 10 KB a second over loopback.

The allowance for waiting was twice the shortest round trip ever seen. Once requests took 60 ms in place of 15, all the rest looked like a queue, and no smaller window could shorten it. A transfer always has something in flight,
so no Ping had the link to itself to measure it again. A phone that moves to a slower cell would do the same.

| Option | |
|---|---|
| A larger least allowance | It only moves the round trip at which the window sticks |
| At the least window, take the delay for the new base, on every transport | Edits and files share a link. Each would take the other's queue for its base and add to it, with no bound |
| **At the least window, measure the allowance again** | Chosen, at both ends. The allowance keeps its upper limit |

Only the last was built. Through a proxy that adds 60 to 120 ms to each request for files after the tenth, the test took 92 s and twice ran out of time. With the change, three runs took 24 to 26 s.
We have no trace of the run that failed, so that this was its cause is an inference.

## Choosing the transport

An outage looks like a blocked upgrade, and a fleet that fell back after each would load the nodes when they can least bear it. So the WebSocket always goes first, one failure after a
WebSocket that worked is forgiven, and a device that has fallen back tries again every minute.

A proxy that allows the upgrade and then carries nothing looks like a slow link, so the device doubles its patience each time. Waiting for three such connections, for edits and then again for files, did not finish a test of two devices in 40 s.
Now two are enough, and files follow the edits' choice at once: 21 s. Connections that the network itself ends still need three, since the shortest connections need two tries to get a token through.
A connection of requests that brought nothing used to clear the count, so one reset cost two more silent WebSockets, each with more patience. Now it costs one.
For the same kind of proxy, the test for going back waits for a message, and not only for the socket to open.

Our own guide to nginx passed upgrades for `/v1/sync` and not for `/v1/files`. That is corrected, and it is why the device keeps a history for each path.

## Not done

The Go client has no fallback. A polling device holds two TCP connections where the node's share of file descriptors reckons with one. No fleet has been run on requests.
