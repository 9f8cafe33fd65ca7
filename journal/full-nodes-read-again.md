# A second reading of the rules for full nodes

We read the code of [relieving a full node](full-nodes.md) and of [deputies that wait for a lull](a-full-node.md#deputies-wait-for-a-lull), and found three faults. Each now has a test that fails without its fix.

## A device could be sent on for ever

A slow or strained node sent a device to its leader as it said Hello. If the device cannot reach that leader, another of its URLs wins the race, and that may be the same node.
The TypeScript SDK then does not offer to move. The Go client does, in release 0.3 too, so it would be sent on each time and have no verdicts. That breaks P14. We found it by reading, and the test plays the second Hello.
A node now sends each device on once, and forgets them all each minute.

## A taker could get more than the giver had

A node can be full at 60% of its CPU, while a taker could go up to 85%. The taker's limit is now also the giver's load.

That alone changed little. On the slice's three equal nodes, one run had a p99 of 2.7 s with two moves, where two runs with none had 0.8 s. Load is measured over three seconds, so a burst can make one node look a third busier than its equals, and its shard then stays away for a minute.
So a shard that is over a fifth of its node's load must now pass the same test by a moving average of about ten seconds.

We scaled the simulation down to three equal nodes, six shards, a 150th of the depots and 5% of steal, and played 40 seeds at each of four rates. The last two columns are from `BenchmarkStorm`, on 54 nodes.

| Rule | Moves in 160 small storms | Those that ended lopsided | The fleet's wait: p99; its worst seed | The same, 30 s after the first edit |
|---|---|---|---|---|
| Before | 79 | 18 | 0.42; 0.69 s | 0.84; 1.4 s |
| No more than the giver has | 77 | 17 | 0.42; 0.69 s | 0.94; 1.4 s |
| That, and by the average too | 21 | 7 | 0.53; 1.4 s | 1.25; 2.0 s |
| The same, with 15% of slack | 54 | 11 | 0.42; 0.69 s | 0.94; 1.3 s |
| **By the average, for large shards only** | 22 | 8 | 0.52; 0.75 s | 0.88; 1.4 s |

The small storms' median p99 hardly changed, since most of them move nothing. The slice was not run again, so the gain on real nodes is not measured, and the simulated fleet pays up to 0.1 s for it.
A move for the usual traffic already had to leave the taker a margin below the giver.

## A deputy that fell behind kept erased values

A standby has a copy of its space's tail, which went only when the deputy next followed that space. So erased values stayed for as long as the node was full, where [a minute is stated](../docs/reference/erasure.md#how-long-it-takes).
Every tenth pass now drops the standbys whose past has been rewritten, full or not.

## Restarts in turn

A run on a busy machine had [2.8; 6.1 s](full-nodes.md#failures), against 0.85; 1.41 s earlier. We ran the binary from before these rules and one with them on the same eight cores, with one generator.

    make bench-zones FLAGS='-faults none,roll -records 3000 -image DIR -binary BINARY -generator OLD'

| In the order run | p99; slowest | Nodes restarted in 40 s | Generator late at p99 | The machine's load |
|---|---|---|---|---|
| Old | 2.59; 5.73 s | 6 | 475 ms | 26 |
| New | 1.25; 2.28 s | 5 | 144 ms | 23 |
| New | 1.43; 2.29 s | 6 | 487 ms | 8 |
| Old | 2.25; 2.96 s | 6 | 330 ms | 8 |

None had a violation. The new binary met the target of 1.5; 3 s both times, and the old one missed it, so these runs show no harm from the new rules. They do not say which change helped.
The planner moved no leader in the new runs. They are too short for a move by the usual traffic, so they do not try the minute's wait after a restart, which can only withhold such a move.
Neither binary repeated 0.85 s. That run had five cores for the generator, and these had two, which left it late.

## What else we looked for

These rest on reading alone.

| Question | Answer |
|---|---|
| Can a shard be left with no leader, or a cold one? | The rules change only the preferred leader. A full node's taker is live, open and caught up. A deputy that has fallen behind still counts as warm, which is the stated price |
| Can shards move without end? | One that has moved is not moved for load within a minute, unless the directory's leader changes. **The review of slow nodes has no such wait.** We saw no fault in it, but on 60 real nodes it then moved shards back and forth 473 times in two minutes |
| What of nodes of 0.3? | They report no usage, so these rules give them nothing. Their devices' work is not counted, which makes their neighbours look dearer until the upgrade ends |
| Is any loop left? | A starved node still sends a Go client on at each Hello, as in 0.3. To loop, the device must also be unable to reach its leader |
