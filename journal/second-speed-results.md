# The first figures of release 0.4

[The page on performance](../docs/performance.md#measured) has the figures. This says how they were taken, and what spoiled some.

| Benchmark | Commit | How |
|---|---|---|
| `lab/bench/slice.sh`, also with `CORES=2 RATE=0.5`; `lab/bench/zones -faults kill,freeze,roll,starve` | `abbdc882`, in turn with `722a8743` | Side by side on 6, 12 and 8 cores. Both commits had the new generator, and data that `722a8743` had loaded |
| `lab/bench/tablet`, `hot-crew-merging`, `small-storm` | `bb8ab91c` | The tablet had four cores. The host kept the machine waiting in two runs, which were the slower |
| `lab/bench/returns`, `hot-followers` | `dd5fe9e2` | On 6 and 24 cores |

- **All of these had [commits across shards](across-shards.md) on,** which was then switched off. That slows the shapes with spaces on several shards, which took 1.6 times the plain return at most, and 3.5 to 5 times before. It should not touch the depot, which is in its crew's group, but nothing was measured again.
- **The shapes have no geometric mean here,** since we gave them 200 s and they needed a little more. One run on a busy machine gave 1.56.
- **A killed zone took 2.0 s here, and 1.0 s on a busy machine.** Here it was the first phase, with no quiet one before it, and the generator had two cores. We did not find out which matters.
- **The slice's p99 is ten times its median,** and moves by half between runs, because the nodes are still overloaded. At 110 µs an edit, they can do about 27,000 a second, and are offered 31,000.
- One run of `722a8743` had a violation, which we did not read. `hot-followers` had two in each of three earlier runs that we stopped after 70 s, and did not read either. The one run that finished had none.
- **What was dropped from the page:** figures for two weeks away (p99 1.4 to 4.2 s), for `hot-crew` (3.6 to 3.8 s), for 500,000 records on a device (43 MB, and 0.28 s to open) and for 2,000 racing edits (1.5 s of CPU to one text, and 4.0 s to arrays). They were of earlier code, and have not been taken again.
