# An upsert gives a moved job a file that nobody can fetch

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** The office uploaded a plan to the space that its row named. The job had moved, so the import wrote the reference in the new space and exited with 0. The file never arrived there.

**The cause.** A file follows a late edit that was sent to the old space. An import sends its edit straight to the new one.

**The fix** is `checkNewFiles` in `internal/ops/importer/references.go`. Such a row is bad until the new space has the file. To send the edit through the old space was the other option, but its cursors are those of the new one.

**The test** is `TestARowCannotGiveAMovedRecordAFileThatItsNewSpaceLacks` in `internal/ops/cli`.

**The cost** is one request for each such file, and the office must upload it again.
