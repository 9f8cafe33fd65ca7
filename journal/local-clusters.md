# A local cluster that can be broken by hand

## The problem

`shapeshift dev` exists so that people and tests can kill nodes, empty their disks and see what happens. So the
launcher must not heal what they break, must not fall over with it, and must let them put it back. Several such
clusters run on one machine at once.

## Peer addresses

A node is known by its peer address, so that has to survive a restart, an emptied disk and another `--port`.

| Option | Fault (reasoned) |
|---|---|
| The HTTP port plus a constant | Collides with a cluster that many ports along, and changes with `--port` |
| Ask the system for a free port | It comes from the range of outgoing connections, one of which can take it while the node is down |
| A random loopback host for each cluster, with ports below that range, kept in `cluster.json` | Chosen. It falls back to 127.0.0.1 where only that is routed |

## Who owns a node

Nobody needs to. A node locks its own pid file while it lives, so any run of `dev` can tell which nodes are up,
start the rest, and stop them all, without ever signalling a stale pid. Restarting one node is then the same
command with `--only`, and needs no control socket.

`/readyz` waits for `--migrations` because the node publishes them, not the launcher. Otherwise a script that polls
`/readyz` would race with the publish.

## What went wrong

- The first version took any exit during start-up for a failure, and stopped every node. A script that sees
  `/readyz` succeed and kills a node at once can get in before the launcher's own poll. Now only a node that exits
  with an error counts. This was found by reading.
- The first script that restarted two nodes at the same moment hung. Both runs rewrote `cluster.json` through one
  temporary file, and the loser exited. Laying out, starting and stopping now hold a lock on the directory.
