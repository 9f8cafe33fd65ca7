# An import of rows with no ids reads their whole collection

**Who found it.** The model that fixed imports noted the read, and an independent test, by another model, measured it. It is new since release 0.4.

**How it showed.** To add one row with no id to 100,000 records took 3.4 s, against 0.1 s in release 0.4. Each was measured twice, on a busy machine. There is no script.

**The cause.** Since [the fixes to imports](../what-a-row-said.md), a file with no ids reads its collection once. That is their author's account, and no profile is recorded.

**It is open.** No fix was tried or designed. By a reading of the code, `--twins new` skips that read.
