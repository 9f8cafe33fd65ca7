# A restore or a recovery brought an erased job's values back in its former space

**Who found it.** An independent test of the operator's tools, by a model. Release 0.4 has it too.

**How it showed.** A job had moved to a space on another shard. A backup copied the former space, the job was erased, and the backup copied the present one. The restore said that what was erased stays erased, but the former space's log had every value, for good. `cluster abandon` did the same with one old disk.

**The cause.** The list of erasures names each record once, from its seat, and only those that the cluster lacks are repeated. The seat had the erasure, and had noted that it had told the other spaces.

**Options.** To count an erasure as a step of a move, so that a backup copies the former space again, would mend neither `cluster abandon` nor the backups that exist.
Our first version told every holder of every erased seat again. We gave that up before running it. It takes a transaction in each space, all within one request that starts from nothing when it is repeated, and a quarantined space would have kept the restore from ending.

**The fix.** The last step of both commands now reads all erased seats, and asks each shard for rows of those addresses that are not marked. For any that it finds, the seat goes back to "not yet told", and the erasure's usual steps follow. So the work is durable, and a quarantined space hears once it is released. It is skipped while a node of 0.4 takes part.

**The test.** `TestARestoreErasesAMovedJobInASpaceThatHasLostItsErasure`, which failed before the fix. The finder's two scripts pass.

**What it costs.** Every shard's seats are read once for each 4,096 erased records, at the end of a restore or a recovery. We have not timed that on a large cluster.

**What is left.** Records that release 0.1 had moved have another address in each space, and are passed over.

**Review.** A second model tore real backups with an erasure in several ways: with children, with 12,000 of them, after two moves, with the moves torn too, from release 0.4, with no `--since`, with a node down, and with spaces in quarantine. No value stayed, except in a quarantined space until its release, and no other job was touched.
With two moves and `cluster abandon` it found [a case that was left](erased-job-comes-back-if-only-a-former-space-keeps-its-erasure.md), and mended it.
