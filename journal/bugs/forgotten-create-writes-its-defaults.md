# A create that was made again put a number back to its default

**How it showed.** A create was rejected as `writer_forgotten`, although it had been applied. Bo had since set a number to 9, which the create had left to its default of 5. The create was made again, and the number read 5, with no conflict.

**Cause.** Such an edit loses the base of each number, so that it cannot add to a sum twice. But only its base says that a set is a fill, which is left out of a record that exists.

**Fix.** A fill keeps its base, in Go and in TypeScript.

**Test.** `TestACreateThatIsMadeAgainWithNoTicketKeepsItsFills` in `model/lens/ontop_test.go`, and "keeps the fills of a create that is made again with no ticket" in `js/client/test/lens.test.ts`.

**Cost.** None.
