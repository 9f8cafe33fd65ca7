# Proxies, poolers and Kubernetes

`make test-surroundings` runs nginx 1.22 and PgBouncer 1.18. Nothing here was chosen by speed.

## A restore through a limit of 1 MiB

A restore sent each shard and each file in one request, and nginx answered 413.

| Option | Why not |
|---|---|
| Cut a shard into small backups, each valid alone | One record can be over the limit, and it does nothing for files |
| Send it over a WebSocket | A proxy in front of the admin API need not pass upgrades |
| Keep pieces on the node's disk until the last | It needs room for a second copy, and clearing up. A load balancer scatters the pieces anyway |
| **Feed the pieces into a pipe on the node that got the first** | Chosen. The code that reads a part is unchanged. Another node passes a piece on over the peer network, and a repeated piece is skipped by its offset |

A body's pieces go one at a time, so each 960 KiB costs a round trip. A sink's cursors still go in one request, which passes 1 MiB at about 15,000 spaces.

## A stream that breaks off

A node says that a stream is incomplete by breaking the connection. nginx speaks HTTP/1.0 to it by default, in which a close is the normal end, and so passes on a well-formed answer.
An export then lacked records and exited with 0, and `sink --once` could stop early. Trailers do not pass through HTTP/1.0 either. The commands now ask for an empty last line.
It is not the default, since a reader that parses every line would fail on it. For the same reason a quiet NDJSON feed at first sent nothing, and nginx ended it after 60 s. It now sends spaces, which JSON allows before the next line. If it ends first, it finishes that line as a change with no ops.

## The sink in a pool

In transaction mode, a session's settings, advisory locks and named statements stay on a server connection that the next client gets. The sink had all three.

| Option | Why not |
|---|---|
| Detect a pooler, and refuse | Hosted databases often give no other URL |
| A lease in the sink's table | It needs only one connection, but after a kill the next sink must wait out the lease, and the table's layout changes |
| **Hold the lock in one open transaction, which each write checks** | Chosen. It is released the moment that the sink dies, and it also keeps out a sink of 0.1 |

It costs a fifth connection, a pool of at least two, and three round trips for a transaction in place of one. Statements are planned each time. The effect on `make bench-sink` has not been measured.
The open transaction must hold no snapshot, or it would stop vacuum in the whole database. It uses only the simple protocol, and a test checks `backend_xmin`.

## Stopping a pod

Kubernetes sends SIGTERM while it is still updating the Service, and the port closed in 65 ms. The StatefulSet now has a `preStop` sleep, which needs no shell in the image.
`--stop-delay` is for balancers that poll `/readyz`. It is 0 by default, because the right value is the balancer's, and any other would slow every stop on a developer's machine.
Zones come from the label that Kubernetes 1.35 copies to a pod. Asking the API server would work on older releases, but needs a token and a cluster-wide role. Neither has been run on a real cluster.
