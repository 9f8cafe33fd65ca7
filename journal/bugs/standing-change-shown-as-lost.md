# A technician was told of a conflict with an edit that had left her change alone

**How it showed.** A fault run with moves (seed 1) failed P12. An edit set a street and a district, and the record's history said that
it had overwritten a postcode which others had replaced long before. The reference ruled that conflict out. Every value was right.

**Cause.** The record had kept the postcode's cell only because the street depended on it. The edit replaced the street first, and a record is
pruned after a whole op. So the district still met that cell, but no longer read it, and the cell was not in the conflict's context.
Only a cell in the context can show that its change stands. Chained conflicts and the reference both had the cell.

**Fix.** The context also holds each rival that the write conflicts with, in Go, in TypeScript and in section 7.1 of the specification.

**Test.** `TestAChangeStandsAlthoughTheWriteDoesNotReadItsCell` in `model/lens/losers_test.go`, and
"a change stands although the write does not read its cell" in `js/client/test/chains.test.ts`.

**Cost.** None. Conflicts that are stored already are shown as before.

**Review.** With the fix taken out of Go, the Go test fails. We tried nothing more.
