# The law of imports on random schemas

**The problem.** The laws of nightly upserts had one schema of lists and arrays, with no default, formula, sum, move, erasure or migration. Most bugs of release 0.4 had come from those.

**Options.** To add them to that law would have meant a model of what every record should hold, beside its model of items. The new law in `internal/ops/importer/schemas_test.go` needs no such model. It reads each record before and after a night, and remembers only what each cell last said, and whether a technician has written the field since.
So the two laws divide the work: the old one has items that come, go and move, and the new one has one item in each list.

**What it demands.** An unchanged cell changes nothing. A changed one is written, with a conflict if and only if it replaces work. A row is bad only for a wrong type or for a change to a deleted record, and then has no effect. The same file again makes no edit. Half of the nights begin with a run that is killed, or with two at once.

**What it found.** [Four faults with formulas](bugs/upsert-drops-cells-of-a-formulas-field.md).

**Where the judge was wrong at first.**

- It took any growth of a space's log for a write, but logs also grow after a move or an erasure. It now lists the edits of imports.
- It took a cell that went from 3 to empty and then to the default for two changes. To empty a cell writes the default, so the second says the same again.
- It demanded that a deleted record's row be good if an emptied cell's field had its formula's value. That value may also have been written, which a record does not show, so either is allowed there.

**What it leaves out.** An array's item has no default there, because of [an open bug](bugs/upsert-drops-a-cell-that-equals-its-default.md). Formulas read only their own record, and migrations only add and rename fields. The law of recipes has the other steps.

**Runs.** After the last fix it held on 3,000 new stories, seeds 60000 to 62999. The three older laws held on seeds 70000 to 70099.

**Review.** A second model read the three corrections. The first still sees every edit of an import. The second excuses only a default that emptying the cell had already written. The third lets a deleted record's row be bad or good if an emptied formula's field has a value, but still demands that the record does not change, and that the row is bad if the field differs from its formula.
The law judges conflicts by job and not by field, so a missing conflict can hide behind another of the same job and night.
