# A second reading of batches, weaves and beats

A model that had written none of them read the server's fast paths that came after `9d77cfcd`. It looked for an edit that is lost, doubled, reordered or wrongly judged, and found none.
It found one promise that had become weaker, and three rules without tests. A verdict that names no run is by reading.

## The fast paths

| Path | How it was tried |
|---|---|
| [Batches](batches.md) | A build that batches every run passed the tests of `routing`, `scope` and the Go client. Another also resolved each batched write again in its turn, on a copy of the head, in three random tests of `decide`: all 2,295 effects and heads were equal. A third threw away a quarter of the results at random, and still gave those of the full steps |
| `mayStop` | It only saves work, since a result is used only under its own stamp. It now has a test |
| `dropThrough` | The links are in the order of the log, and no place outlasts a piece of work but each record's last, which is moved. Its test catches three planted faults |
| Weaves | Their test had no records that move. [The random histories of late edits](../internal/shard/routing/itinerary_test.go) are now also sent as weaves, with resends, forbidden runs and changes of user. 180 of them gave the verdicts, records and conflicts of single edits. A run's packed bytes are logged only if all its edits are decided unchanged. A carrier that rewrites an edit first slices its run, which drops those bytes. No test of weaves noticed when it did not, so one was added |
| Shared names of changes | A frame is never written again, and a weak pointer tells it from a later one in the same memory |
| No look-up for an old connection's first live push | The leader still finds the receipts, so a repeat only takes longer. A new test sends one |
| Sequels | A reading would spin if a later page said that its space had no moves, but a space never loses its links. Each failure leaves the feed its round |
| Lanes | Work takes its space's place before the lane's and never the other way, and a stall dismisses both queues |
| The life of an itinerary | Safety rests on the order of its surveys and on the leader's check of each visit. A pause could always outlast the old second |

## Sightings

A killed node now loses up to about five seconds of sightings, where it lost one. That needs a cluster that began with many shards, and load that has used up the burst.
Can a file then be collected wrongly? Yes, through a gap that was there before and is now wider. All of these must hold:

1. The lost sighting is the device's first in the space, or its first for half the retention. Otherwise the one before still holds the files.
2. The device does not connect again after the kill, for longer than the retention.
3. It copies a file's reference into an edit, and nothing on the server names that file for the whole retention.

The edit is kept, but its file is gone. [The guide](../docs/reference/files.md#unused-files) named only the first visit. It was corrected, and the limit stays.
To close the gap, a download would have to wait until its device's sighting had been committed. That was not built.

## The changed tests

| Test | Verdict |
|---|---|
| `lead/burst_test.go` | It no longer checks that other work ends the gathering. That rule was removed, since the wait is now 3 ms and not 30. The rest is as strict |
| `tempo_test.go` | Its first step changed with the rule, and nothing checked the new case of a late first push. A test now does |
| `pacer_test.go` | Its bounds are the same without load, and tighter with it |
| The new tests of yielding, of the tail, of a crew's marks and of deputies | Each fails without its change |

## A wrong guess

The first comparison of batches resolved each write again on the head itself. A fifth of the results differed, and so did some checkpoints. The comparison was at fault: a head shares memory with those that come from it, so only one line of them may be kept.
The leader obeys that, since it ends a field's forecast before it resolves anything else on that head.

## An old seed

Late history 189 fails both before and after these changes. A forbidden edit is rejected by the space that its record has moved to if it goes with others, and by its own if it goes alone. Why was not traced.
