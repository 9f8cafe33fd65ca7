# What a trigger kept did not come round

**Found by** an independent test that played a utility's working days, by a model, and an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** A trigger kept a job's crew, or a long text. The record and the row differed for good.

**The cause.** The shadow's space had not changed, so there seemed to be nothing to move. The stream leaves out a large value that is unchanged, and the shadow had been given the record's.

**The fix.** A write reads back its columns, and the shadow holds the record's value where they differ. A row that comes with another space than the one written has its record fetched from there.

**The test** is `TestWhatATriggerKeepsComesRound`.

**The cost.** One more query for each table in a round.
