# A column's default replaces what a technician has just typed

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A technician raised jobs with no status, and marked each as done within half a second. Write-back made the rows, and the column's default came round as the database's own edit. Where that landed just after hers, it won, with a conflict. The script is `lab/open/user/columns-default-replaces-what-a-technician-has-just-typed.mjs`.

**The cause.** Whatever the database makes of a write is sent as a change, and the later of two changes wins.

**It is open.** No fix was tried. The default needs a write that yields to any other, which the HTTP API lacks. To read the record again first would only shorten the race. The source could instead settle such a conflict for her side, if it noted which values had come from defaults.
