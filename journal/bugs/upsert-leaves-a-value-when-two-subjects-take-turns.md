# An upsert leaves a value behind when two subjects take turns with one source

**Who found it.** An independent test of the fixes to imports, by a model. It is new since release 0.4.

**How it showed.** Two people took turns to import one source, each under her own token subject. A value went back to what one of them had last imported, and her upsert left the record alone. Release 0.4 wrote it.

**The cause.** It follows from the design, and from no single function. [Each subject has its own base](../what-a-row-said.md), so the cell looks unchanged to her run.

**No fix is possible from what the cluster is told.** Take three runs: Ana imports `open`, Bo imports `done`, and Ana imports `open`. If they share one source, it has gone back, and the third run must write. If each has a source of her own, hers has not changed, and to write would undo Bo's work on every night.
The files, the tokens and the requests are the same in both stories, byte for byte. Only a name for the source could part them, and the subject is that name.

| Option | Outcome, by reasoning |
|---|---|
| One base for all subjects, as in release 0.4 | Two sources overwrite each other on every night, with no conflict. That was the bug which own bases mended |
| Take two subjects for one source once they have said the same values | Two sources usually agree, until one learns of a change first |
| A flag that names the source | It is a new feature, and does what one token for each source does |

The value is not left wholly unseen. Bo's run opened a conflict that holds `open`, and Ana's counts the record among those that keep what others have written. Give each source one subject, and keep it.
The script is `lab/open/office/value-is-left-when-two-subjects-take-turns.mjs`.

**Review.** A model that had not written this agrees that no rule can be right in both stories, and that the bug of release 0.4 was the worse.
