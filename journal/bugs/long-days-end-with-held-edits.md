# Long days of a utility's work end with edits that a restore has held

**Who found it.** A model's random day, with three nodes, scoped tablets, the PostgreSQL source, kills and a restore. Its judge demands that every addition is there at the end. Another model traced the failures.

**How it shows.** Work that had been confirmed is listed on its device as held, with all its values. The source is not the cause of any.

| Seed | Order of return | Outcome |
|---|---|---|
| 5002 | The office's later reassignment, and then a technician's handover | The guard refuses a handover of a job that she cannot read. Her colleague's work waits for that handover |
| 6003 | The office's move, and then the database's earlier assignment | The assignment lands in a space of which the technician holds nothing, so nothing shows that she had the job |
| 6010 | A new part, and then the move of its job | It was rejected. [That is mended](child-of-a-job-whose-move-is-lost-is-rejected.md) |

**Why the first two are open.** Both are among [the edits that stay held](../../docs/reference/backups.md#edits-that-stay-held). Only the device's word says that the edit had once passed, and to take that would let a changed app write to any job after a restore.
A cure needs a verdict that the cluster signs and the device keeps, which is a change to the protocol and to every client. It was not tried. The script of the first is `lab/open/user/work-stays-held-if-a-reassignment-returns-before-a-handover.mjs`.

**How often.** Before that mend, 2 of 12 new days failed. After it, seeds 7101 to 7130 all passed, although eight ended with a held edit that the judge does not count as work, such as a handover. The order of return depends on timing, so those passes do not show that the first two cases are gone.
