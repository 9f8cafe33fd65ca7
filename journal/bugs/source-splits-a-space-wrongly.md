# A move wrote the wrong region and crew

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** With `d:{region}-{crew}`, a move to `d:north-east-7` gave the row `north` and `east-7`.

**The cause.** The template took its first match.

**The fix.** It finds every reading, and takes the one that shares most with the row, its key or another row of that space. A tie is listed.

**The test** is `TestAMoveIsWrittenBackOnlyIfItHasOneMeaning`.

**The cost.** Nothing.
