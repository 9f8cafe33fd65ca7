# A ruling starved behind its arbiter, and spaces on three shards waited for it

**How it showed.** With [commits across shards](../across-shards.md) on, `TestShortRun` of the fault suite stalled twice on a loaded machine, and never by itself. Just after an amendment, three spaces were staged for 35 s, and two of them waited for a ruling of one space, whose leader did not answer.

**Finding it.** We ran that test six or seven times at once on three cores, with nodes that printed every span, every question to an arbiter, every round of over 0.4 s, and their stacks while a round or a stage was old.
Most runs then showed the same picture, for up to 27 s. In one, a repair made each round take 3 to 5 s. Two spaces asked one arbiter for seven seconds in vain, and a third waited for one of those two.

**Our first guess was a cycle,** through the sweep after an amendment. There is none. This is everything that waited:

| Who | For what |
|---|---|
| A read, a sweep, an erasure or a fold | The release of a staged space. It holds no queue meanwhile, and gives up after 2 s |
| A round | That release too. After a second it asks the arbiter, and it holds its queues meanwhile |
| A share | Its subject's turn, which a waiting job gives up, and then its spaces' queues |
| A sender | Its next share, while its lower shards stay staged |
| A release | A commit |
| **A ruling** | **Every earlier job of its arbiter, and that arbiter's own release** |

Hashes rise along every chain, so each ends. But it could be arbitrarily slow, for three reasons.

1. **A question lost its place.** It was an ordinary job, and its asker gave up after 2 s. While the arbiter's queue was longer than that, it was never reached. That held even if the ruling had long been made.
2. **Slow spaces took turns.** A space stayed staged while the next one worked, and was then staged again at once. So four shards went at the speed of one, and small writes with a timeout never got in.
3. **A share had no limit of time,** where an ordinary pass stops after 250 ms with what it has. Spans outlasted the gateway's 10 s with nothing decided, and were sent again.

**Fix.** Rulings are rows of the arbiter's *annex*, which has its own revision and no queue. The last share writes them in the same entry as its edits, and a question reads them, or writes a refusal, at once. So a stage lasts a second and two commits at most, while both shards have a quorum.
That alone would waste more work, since slow spans are now ruled out. So the first share ends after a sixth of a second, and the span is cut to match. Any other fails after half a second.
A space that has had such slow work, or a stage ruled out, takes part in no span for five times as long as it lost.

**A wrong turn.** At first no share could be cut. On a starved machine every long span then ran out of time, and its backlog fell back to a commit for each edit. In one of six runs with `--spans`, four devices had not drained after two minutes.

| Option | Why not |
|---|---|
| A question goes to the front of the queue | It would still wait for one round of any length, and for a chain of stages |
| A refusal is written to the arbiter, with no place in its queue | It would make the arbiter's present round stale, and drop its marks, just when it is slowest |
| The arbiter's leader remembers refusals in memory | A repeated share can reach another leader, or the same one in a later term |

These are runs of that test, six or seven at once on three cores of a busy machine. Its worst faults take a shard's quorum, so some stall is expected.

| | Runs | Longest stall after the last fault, a killed leader | After any fault | Questions that timed out, in a run |
|---|---|---|---|---|
| Spans off | 6 | 2.3 s | 11.8 s | |
| Spans on, before | 16 | 27.4 s, and over 10 s in five | 27.4 s | 7 to 16, in the eight that counted them |
| After, of which the last six could cut spans | 21 | 2.8 s | 12.0 s | 0 to 6 |

Eight more runs with `--spans` passed, as did three with splits too.

**Tests.** `TestARulingDoesNotWaitForABusyArbiter` holds the arbiter for as long as it likes, and fails without the annex. Three others cover a refusal that overtakes a share, slow spaces, and shares that run out of time.
