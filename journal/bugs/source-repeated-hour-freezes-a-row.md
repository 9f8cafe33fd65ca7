# A time in the hour that the clocks repeat froze its row

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** The source wrote 02:30 to a `timestamp` column, could not read it back, and held all of the row's later changes.

**The cause.** It used the importer's rule, which refuses an ambiguous time and asks for an offset that this type cannot hold.

**The fix.** Such a time is read as PostgreSQL reads it. A shadow whose value has the same local time keeps that value.

**The test** is `TestWhatIsWrittenBackReadsBackTheSame`.

**The cost.** Nothing.
