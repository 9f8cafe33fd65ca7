# The fleet checked the logs while repairs were still adding to them

**Found by** a run of `rollback.yaml` on 30 real nodes, by a model.

**How it showed.** Six violations of P7, such as "devices synced at 12351, and the log ends at 12358". They were in spaces whose names follow each other, on two shards.

**The cause** was in the fleet, and no edit was lost. After an amendment each leader sweeps its spaces in order of name, and logs a repair for each record that changes.
A sweep rests while its node is busy, so at full size it outlasted the folding. The fleet waited only for that, had its devices sync, and then found that the logs had grown.

**The fix.** The wait for folding now also needs `shapeshift_shards_unrepaired` to be 0 on every node. The two figures are added, so a repair that stands still for three minutes fails the run as a fold does.

**The test** is `TestARunWaitsForTheRepairsAfterAnAmendment`, in `lab/fleet`.

**What it costs.** A run with an amendment is longer, and its `server_cpu_seconds` and `fold_seconds` now include the whole sweep.
