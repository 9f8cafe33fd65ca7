# A hot crew at its true pace

## The problem

At full size the hot crews' p99 was 326 s, against a target of 3. That figure is the worst of 60 crews, since one crew has over a hundredth of their returns. We played single crews of `national.yaml` at their true pace, with 200 devices on mixed links, of which a third return in two minutes. Every run was checked, and none had a violation.

## Why its last devices are last

**On a node with room, they wait for their links.** Verdicts came within 0.3 to 0.5 s for a backlog of 600, and within 1.2 s for one of 2,000. The rest was the download.

| A device on 20 Mbit | Is sent | Time to synced |
|---|---|---|
| Back from the outage, at its start; at its end | Under 1 MB; 7 MB of log | 0.5; 3.1 s |
| Away or empty, after two days of colleagues' edits | About 6 MB | 2.4 to 3.2 s |
| The same after two weeks | 8.8 MB of pages, and up to 2.7 MB of tail | 3.9 to 5.5 s |

Two weeks of such a crew are 280,000 edits, which create 16,000 records. **Its pages alone then take 3.5 s, so the target of 3 s is below the floor.**

| Those pages | MB |
|---|---|
| As they are; packed in a hurry; at zstd's best level, which takes eight times as long | 8.8; 9.4; 8.3 |
| Four times as large | 7.9 |
| Without the lists of writers; without stamps too | 8.0; 5.9 |

**On a full node they wait for verdicts, as everybody does.** One core with a 144th of the fleet and too little memory for its marks fell from 13,000 edits a second to 6,000. The hot crew's verdicts then took 20 s at the median, and the other crews' 12 to 20 s.

## What we changed

**Recent history is trimmed last.** At the fleet's density a node's logs are over their budget, and each was cut to one length of about 0.6 MB. So each fold of a hot space dropped all of its history. A device that had missed 30 s was then sent all the pages, and a download that a fold overtook began its pages again.
A log now keeps what it has gained in the last two to four minutes, besides that length. Such gains get at most half of the budget.

| Option | |
|---|---|
| Keep whatever was folded in the last two minutes | Reasoned. An import could take gigabytes beyond the budget |
| Keep the log of a space that is being downloaded | Reasoned. Followers send downloads too, and the leader does not hear of those. It does nothing for a device that has yet to return |
| Share the budget by the size of the pages | Reasoned. It gives a hot space less than one fold's worth |

**A long tail passes the sweep.** A space used to be folded once in each sweep, which on a busy node can take a minute, and every download carries the tail. One with 6 MB of tail now goes first, for at most half of one worker's time. Its pages are never packed in a hurry, since that makes each download 7% larger.

One core had a 144th of the fleet and its history, and one hot crew. These are single runs on a busy machine, with the same arrivals. The first also had too little memory, which mattered only from 70 s on.

| The hot crew's outage, on good links | Before | After both |
|---|---|---|
| Devices that returned at 1 to 40 s, before the first fold | 0.4 to 1.6 s | 0.4 to 1.4 s |
| Those at 50 to 67 s | 2.6 to 2.9 s | 1.5 to 2.1 s |

That gain is the history's. We did not measure the passing by itself, since sweeps were short in those runs.

## A crew that returns all at once

`hot-crew-merging.yaml` is bound by the one goroutine that decides its space, and by no link. On a quiet machine its p99 was 4.3 to 4.6 s. The 6 to 10 s that we had reported were mostly that goroutine waiting for a busy machine's cores.

**A fold gives way to a rush.** We timed every round. A piece of a fold cannot overlap another commit, so the space decided nothing for a tenth of the rush, and its leader read each rewritten page again. The fold could not keep up anyway. It now waits while its space has work without a break, for at most five seconds, unless memory is short.

**The helpers begin at once.** They used to begin when the whole push had been looked at, which is a fifth of that goroutine's time. They now get each 16 writes as those are found.

| p99 in s, three runs in turn, on eight cores of a quiet machine | `hot-crew-merging` | `hot-crew` |
|---|---|---|
| Before | 7.56, 4.57, 5.10 | 3.75, 2.58, 2.79 |
| A fold gives way | 3.88, 3.91, 4.00 | |
| And the helpers begin at once | 3.55, 3.60, 3.51 | 1.91, 1.98, 1.71 |

The host kept the machine waiting in the first run. A second copy of the last row's crew, on other cores, had 3.73, 3.66 and 3.53 s. These runs checked every edit in the log, without the judge of histories. The servers' CPU, with the folds, was 43 to 47 s against 47 to 49.
Batches share the helpers' code, and `lab/bench/leader` gives the same hashes and allocates as much as before.

**What lost.** Keeping every head, so that none is derived twice, gave 4.35 to 4.42 s against 4.30 to 4.48. The commit is "Try keeping every head of a space".

## In the way

- **The target of 3 s is missed for the national hot crews,** by their links. Only fewer bytes would help: stamps and lists of writers are a third of the pages, and results are three fifths of the log. Both are formats that every device reads. To fold three times as often would save about 0.7 s, by reasoning, for 1 to 5% of the fleet's CPU.
- **`hot-crew-merging.yaml` misses it by 0.5 s.** Its goroutine takes 14 µs an edit. A fifth of that finds the writes for the helpers, a sixth writes each result into the log and the tail, and no other part has a sixth.
- **A storm's edit and its fold cost what they did.** In `lab/bench/leader` a backlog's edit takes 26 to 29 µs, and no allocation there is over 5% of the bytes. Of a fold's 43 to 51 µs, nearly two thirds are zstd. We found nothing that [the earlier passes](batches.md#what-stands-in-the-way) had not.
- **A node whose marks are at their bound decides half as much.** The storm needs about 1.5 MB for each space that a node leads.
