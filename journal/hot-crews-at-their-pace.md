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
