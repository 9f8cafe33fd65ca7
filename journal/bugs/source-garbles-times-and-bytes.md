# Write-back garbled times and bytes, and an array of boxes was cut at its commas

**Found by** an independent reading of the source against PostgreSQL's documents and other projects' reports, by a model.

**How it showed.** Through a domain or an array, a time moved by the zone's offset, and bytes became their base 64 text. A day's start fell on the day before in a `date`, and a `jsonb` object became a quoted string. A `box[]` of two items was read as seven.

**The cause.** Reading went by the field's type, and writing by the column's outermost oid, through JSON. Arrays were assumed to have commas.

**The fix.** A column knows its base type and its delimiter, and has one pair of functions, `read` and `spell`, on PostgreSQL's own text. Writes are plain text parameters.

**The test** is `TestWhatIsWrittenBackReadsBackTheSame`.

**The cost.** A `date` column, or a domain or an array of `timestamp`, that fills a timestamp now needs `--time-zone` at the start.
