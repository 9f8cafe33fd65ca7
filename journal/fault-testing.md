# Fault testing

[docs/testing.md](../docs/testing.md) says what is promised and how to run the suite. This is how it came to
be built as it is, and what it found. All figures are from one shared 32-core machine, whose load average
was between 20 and 85 from other work.

## How to check millions of edits

The options were reasoned about. Only the last was built.

1. **Give everything to Porcupine.** It searches for an order. An offline backlog is a thousand operations
   that are all in progress for many seconds, and its state would be a whole space.
2. **Make every value unique, and infer the order from reads.** It proves nothing about writes that were
   overwritten before anybody read them, and a lens such as an enum destroys the uniqueness.
3. **Take the server's own log as a claimed order, and verify it.** That is linear, and trusts nothing: the
   log must hold exactly what clients made, fit the times that they saw, and explain every read.

With each read pinned to a position, Porcupine's model is one integer. It turned out that two passes over the
log decide the same question: a position must not be seen absent after it was seen present. So Porcupine
judges, and the two passes name the events to print. The same bounds give P5 across shards, which no single log shows.

Logs are trimmed, so the witness copies them during the run, and no writer may get more than 1,000 edits
ahead of it. That is also the largest backlog in one space that the suite builds; `fleet run` builds larger ones.

The reference translator was written from the design, the vectors and then the spec, without reading the real
fold. The two agreed on 20,000 random edits over a forked catalog the first time that they were compared.

Two mistakes in the checker's first form:

- A device's read named a range of cursors, from before and after the read. When a backlog landed in between,
  the checker tried thousands of positions, each under hundreds of pending edits, and one run took over three
  minutes to check. A device now reads again until its cursor stands still, which is also stricter.
- It took a record's id for its identity when it asked a history for conflicts, and so raised a false P12 where
  two collections shared an id. The load fleet's workload found that.

## How faults go in

- **Power loss.** Holding unsynced writes in memory would make every kill a power loss, and a real kill is a
  different fault. So writes go through, the rig notes how much of each file and directory is synced, and on
  command it cuts the rest off and dies. The real fsync is replaced by a 1 ms wait, since the machine stays up.
- **Links.** A proxy between nodes cannot tell who is calling. The node's own dialer can, and a cut holds bytes
  rather than closing, so old messages arrive late after it heals.
- **Clocks.** A clock passed in through configuration would test only the three places that we knew read one.
  `faultnode` is built with one line added to `time.Now`, so libraries see the jump too. That rebuilds
  nearly everything, so the short run in `make test` has no clock jumps.
- **Devices** die inside their storage's commit, just before or just after it lands.

## Bugs found

**1. One flipped bit forked a shard's log, and lost acknowledged edits** (seed 12, in the first five full
runs). After bits were flipped on one node, it served a log that differed from position 22,828 or before, with
the catalog a revision behind; the checker counted 265 violations of P1. Pebble takes a MANIFEST record that
fails its checksum for a torn write. It opens the store as it was before that record, and still replays the
newest write-ahead log, which leaves a silent hole. The replica's applied index was current, so neither Raft
nor the fence could know. The run's own MANIFEST was gone by the time we looked, so the cause is inferred from the
symptoms, and from a test that makes the same hole in plain Pebble.

Looking harder at the bad record cannot work, since a damaged length looks just like a torn tail. So
[`internal/manifest`](../internal/manifest) records each synced length and checksum in the name of an empty
file, and both stores check it when they open. It costs one directory sync for each flush or compaction. Its test
flips a bit in every byte, and cuts the file at every length. Later runs show it at work in their logs.

**2. A device's view went back** (seed 2, and four of the next five). With storage full, the Go client showed a
change that it could not save, meaning to save it later. Killed before then, it came back without it. The
client now takes such a frame back.

**3. A shard never recovered** (seeds 109 and 125, of about 35). After the worst-case old disk, the leader's
state held entry 2,971 while its stored commit index was 2,970, and both followers needed a snapshot. Dragonboat
sends none until the commit index reaches the state's, and that needed a follower. A replica that starts now
raises its commit index to its state's; that fix was made independently, while these runs were going. The kept disks of
seed 109 stay stuck under the old binary, and those of both seeds recover under the new.

## Planted bugs

Five of the seven were caught as intended at the first try. The other two failed their runs, but not with
the violation that shows the loss:

- With `ack-before-fsync` the log became shorter than the witness's cursor, and the witness gave up. It now
  copies the log again, and the checker sees one position hold two edits.
- With `no-fence` on four nodes, the node with the old disk panicked at another shard's heartbeat before
  it could lose anything. Planted bugs now run on three nodes. That also showed that the suite restarted
  a node with an old or empty disk if it crashed; it now fails the run.

In a later round two more runs failed too early to show their promise. A stale or emptied shard answered that
a version was unpublished, and the suite stopped on that wrong answer. It still fails the run, but readers
and the witness now carry on, so that the history is whole.

