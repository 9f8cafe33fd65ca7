# The first upsert after an upgrade conflicts needlessly with offline work

**Who found it.** An independent test of the fixes to imports, by a model. It is new since release 0.4.

**How it showed.** Release 0.4 imported a cell that equalled its default. After the upgrade the same file was imported again. A technician's offline change and her offline delete each opened a conflict. Nothing was lost. The script is `lab/open/office/unchanged-file-conflicts-with-offline-work-after-an-upgrade.mjs`, and it needs `SHAPESHIFT_04`, a built checkout of that release.

**The cause.** Release 0.4 left no trace of such a cell, and `pinUnsaid` in `internal/ops/importer/said.go` now makes a real write of it. The script passes without that night's import. No fix has tested the reading of the code.

**It is open.** No fix was tried or designed. It is a cost of [keeping what a row said](../what-a-row-said.md).
