# The fleet's judge

## The problem

The first fleet replayed each recorded space through a reference translator of about 5,300 lines. That restated the specification, so it shared the specification's
mistakes, and a second one would have restated the resolver. The ledger, which checks every edit, knows only where edits are in the log. It cannot tell whether a merge was right.

The generator had a second gap. A connected device's bases missed whatever another's backlog had changed. The first core hardly used bases. The second cuts every
write by its base, and doubts a sum whose base it cannot explain. With false bases, a storm would have measured doubts that no user meets.

## True bases without a copy for each device

| Option | Why not |
|---|---|
| A real `pending.Device` for each of 180,000 devices | Each needs its own records: 2.5 MB of values for a crew's space, so 450 GB. Not built |
| One copy for each space, always read at its head | The pairs of base and cursor are true, but no device ever lags, so there are fewer races than in the field. Not built |
| **One copy for each space, read as of each device's cursor** | Chosen |

The copy holds only the cells that the log has added, since a first record can be made again from its index. Any follower's feed advances it. Each record keeps its last 16 cells unpruned.
A device that lags by more takes the earliest cursor at which the record is known, which is still a true statement. Pending writes lie on top, and give the exceptions and `Mine`.
In the small storm the generator uses 12.6 to 12.9 CPU seconds, against 10.2 before.

A test runs five simulated devices beside five with the real logic, and compares each op. It found one mistake: an op must also name the earlier writers that its pending
writes named, even once their edits are confirmed, because an exception can put the cursor before those.

A real device never writes the value that is on show. The first generator did, for about one in five writes to a priority. To drop those would have made the storm lighter, so a write draws
another value, from a second stream that changes no later edit.

## The judge

It has about 700 lines. It takes each edit as its device made it, with the position in its verdict, and asks only what its author would. [The guide](../lab/fleet.md#the-judge) lists the rules.
It reads values through the lenses, so it cannot find a wrong lens. The laws of the reader cover those.

We considered three sources for the outcome. A follower that reads the whole log adds load to the timed phase, and loses conflicts if it is ever sent a download. The HTTP interface
shows a conflict only at versions that can see it. **So the judge downloads each space once as each author, after the run.** That checks the folded pages and each author's
sections of conflicts, and that both sides are told. The first core's recorder polled the logs while the clock ran, so compare CPU with `checks.history_records=0`.

### It can fail

The tests plant 28 faults in the outcome of one story, and 24 in a ledger. We also built eight wrong servers, and ran a storm of 3,400 edits on three nodes of each.

| The server | Violations |
|---|---|
| Unchanged | 0 |
| Reports no claim that ends unseen | 273 |
| Reports every claim that ends | 95 |
| Never cuts a value into parts | 5 |
| Assigns a sum | 45 |
| Merges a text as if it had no base | 2,019 |
| Does not report work after a delete | 33 |
| Forgets the overwrites at one position in a hundred | 5 |
| **Lets the later text win** | **0 at first,** and now 1,095 |

The last was our wrong guess. We had excused a lost word if a conflict offered it, since a merge may clash. But a server that never merges reports an overwrite each time, so
every word was excused. A word that was added only once cannot be lost in a clash, so now none is excused. The planted faults had missed this, because we had planted only what we had thought of.

### What it found

One bug, once in 225,000 edits. Ana cuts a list of inspectors down to one name. An older app changes that name. Di, offline all along, writes a list with the removed names still in it. Ana's
removal was undone, and no conflict had it: a list of one item counted as having no parts, so her whole claim had ended with the first name. It needs two backlogs to interleave on one field.

In `hot-crew-merging.yaml`, 2,209 of 416,249 words are still in a note although their author removed them, or are there twice. A conflict tells of each. In the small storm with the same settings it is 46 of 2 million.
The main cause is that the comparison of two texts gives up after 512 differences. A story shows it with 600 added words, and not with 400. When we merged that run's notes again
by themselves, 99% of the words that outlived a removal were in notes of over 512 words. The bug is open. To leave out of the comparison the words that only one text has might cure it, and would also be quicker.

## The first measurements of the second core

Three to five nodes and the generator shared four cores of a busy machine, so trust the CPU more than the latencies. No run in this table had a violation.

| `small-storm.yaml`, in turn | CPU, s | Synced p99, ms |
|---|---|---|
| Release 0.1 | 37.9, 40.9, 42.0 | 290, 323, 298 |
| `4e52534c` | 37.5, 34.4, 33.4 | 513, 349, 320 |

Folding is a third of both. The second core also applies the 8,900 edits to deleted records that the first rejected.

| Single runs | Release 0.1 | The second core |
|---|---|---|
| Two weeks away, with 235 of 940 devices returning: p99; CPU | 1.4 s; 54 s | 1.2 s; 49 s |
| A node killed; frozen; all restarted in turn, at 26 returns a second: p99 | 0.6; 2.1; 4.4 s | 0.7; 2.1; 3.2 s |
| `bad-monday.yaml` at 0.005, with small spaces and no photos: p99 after the outage on good links; CPU | 0.44 s; 28 s | 7.3 s; 48 s. Then 2.4 s; 43 s, once only an edit that could tell repairs its record |

| Synced p99, s | `hot-crew.yaml` | `hot-crew-merging.yaml` |
|---|---|---|
| `96dc2ebd`, the first run | 10.5 | 108 |
| With heads at the leader, and claims followed in place | 5.3 | 16.4, 17.5 |
| Also without a needless scan of each text (`4e52534c`), which was 1.3 s of the leader's profile | 5.1, 5.1 | 12.8, 15.3 |

The target is 3 s, so both are misses. One goroutine decides a space. With merged notes it was busy for 15 s: 5.1 s comparing texts, 2.0 s packing results, and 2.0 s copying them into its tail.
The last two are because each merge logs the whole text, although its author wrote a few dozen words. That is also why each device is sent 16 MB, against 6 MB.
To log a merged text as a splice would remove those, but it changes what devices read, so it must be settled before the protocol is frozen.
