# The feed may lose changes, because the log cannot

## The problem

A device connects to any node, and most of the time that node has no replica of its space. Changes must
reach it in order and without gaps, through elections, dead replicas, full queues and slow links. In a
storm there are about five million deliveries of an edit each second.

## Options

These were weighed on paper; only the last was built.

- **Every node takes every shard's changes.** No subscriptions, but each node would receive all 515,000
  edits a second, whatever the size of the cluster. It does not scale.
- **A reliable stream for each device and space, from the leader.** A crew's change would cross the
  network ten times, and every failure would need its own recovery.
- **A lossy stream for each node and space, with the log behind it.** A change crosses once for each node
  that wants it. If it does not start at the device's cursor, or the device's queue is full, the gateway
  drops it and pulls the log instead.

## The choice

The last, because it has one recovery path, and that path is the catch-up that every device uses each time
it connects. It is therefore never the rarely run code. The feed has to promise only that a subscriber soon
hears of the newest position, so a source that falls out of touch says so, and a new source starts by
sending each space's head.

The same reasoning gave **one push in flight for each device**. Pipelining would save a round trip for a
backlog over 8,192 edits, but the order of a device's edits across shards would then rest on what a gateway
remembers of failed pushes. As it is, any proposal of an edit implies that all before it are decided.
