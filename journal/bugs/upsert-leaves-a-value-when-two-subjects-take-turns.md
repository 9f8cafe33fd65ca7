# An upsert leaves a value behind when two subjects take turns with one source

**Who found it.** An independent test of the fixes to imports, by a model. It is new since release 0.4.

**How it showed.** Two people took turns to import one source, each under her own token subject. A value went back to what one of them had last imported, and her upsert left the record alone. Release 0.4 wrote it. There is no script.

**The cause.** It follows from the design, and from no single function. [Each subject has its own base](../what-a-row-said.md), so the cell looks unchanged to her run.

**It is open.** No fix was tried, and the design's page says that no base can tell this from two sources that disagree. Give each source one subject, and keep it.
