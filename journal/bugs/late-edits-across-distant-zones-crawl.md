# Late edits that cross shards crawl between distant zones

**Found by** the fault suite, the first time that it had `--moves`, `--spans` and `--apart 60ms` together.

**How it showed.** With seed 1, a device still had 2,555 edits pending two minutes after the last fault. It was not stuck: in those minutes, the slow devices each had about five verdicts a second throughout. The checker also reported P1, for reads that were past its audit. The log was still growing then, since the run had not settled.

**Cause.** It is not traced. Five a second is three round trips between zones for each edit, so we take it that such edits are carried one at a time.

**Fix.** None yet. That run is kept as [a script](../../lab/open/limits/late-edits-across-distant-zones-crawl.mjs), and belongs in `make faults` once it passes. So does the same run without `--spans`, which left 909 edits pending. Moves with `--spans` and `--splits` passed on three seeds, and are in it.

**Test.** The script.

**Cost.** None.
