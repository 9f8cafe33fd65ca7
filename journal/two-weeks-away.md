# What two weeks away change

## The problem

Runs at full size stood in for two weeks with one or two days of colleagues' edits, and had half of those devices download everything. We thought that the real thing was 800 million edits, and too dear.
Nobody had measured how far off the stand-in was.

## The measurement

[`lab/bench/absence.sh`](../lab/bench/absence.sh) has one node and 60 ordinary crews of the national fleet, and keeps as much log for each space as a national node does. Forty-five devices return with 2,000 edits each.
These are single runs on a busy machine. Four runs with 336 hours gave 224 to 255 ms, and two with 24 hours and an empty store 118 and 124.

| Absence | Share that return empty | Edits to prepare | KB down, for each return | The server's CPU for each, in ms | Conflicts in six judged spaces |
|---|---|---|---|---|---|
| **336 h** | 0 | 485,000 | 1,815 | 224 | 2,236 |
| 336 h | 1 | 485,000 | 2,149 | 226 | 2,163 |
| 96 h | 1 | 141,000 | 1,889 | 164 | 1,276 |
| 96 h | 0 | 141,000 | 476 | 144 | 1,255 |
| 48 h | 1 | 72,000 | 1,737 | 124 | 938 |
| 48 h | 0.5 | 72,000 | 1,117 | 127 | 952 |
| 24 h | 1 | 37,000 | 1,679 | 124 | 750 |
| 24 h | 0.5 | 37,000 | 1,065 | 120 | 714 |
| None | 1 | 0 | 1,585 | 94 | |

- **The device gets a whole download.** A national node keeps about 200 KB of log for each space, and a crew makes 14,000 edits in two weeks. So `empty: 1` gives the right bytes to within a tenth, and 0.5 gave three fifths of them.
- **The server's work is twice that of the stand-in, and no setting gives it cheaply.** Deciding cost 1.6 times as much, since a backlog meets three times the conflicts.
  Folding cost 4.7 times as much. A space that has just been loaded has no tail, so a backlog seldom makes it due, while one that has worked for weeks is anywhere between two folds.
- That second point holds for every space of a run, and not only for those with a long absence. **A freshly loaded fleet folds less than a real one.**

## What to run

We had guessed that bytes were the whole difference, and looked for a preparation that would fake them. But the work follows the histories, which have to be written.

The real thing is smaller than we thought. Only crews with an absent device need it, which for the national fleet is about 450 million edits (computed), and its spaces grew by about 1.2 MB each.
So run the true 336 hours once, and let later runs use the same records. Failing that, 96 hours with `empty: 1` gives 70% of the CPU for 29% of the edits.
Those edits now go straight to their leaders, and are [cheaper to make](a-cheap-fleet.md).

| Options that were not built | |
|---|---|
| Write only the last value of each field | By reasoning it saves under half with these keys, and it loses the histories of sums, texts and items |
| Put many ops in one edit | Most of the cost is for each op, and the log would be unlike a real one |
| Gather the absent devices in fewer crews | It is another scenario: their backlogs would race each other |
