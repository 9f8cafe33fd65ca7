# A value that was saved went on following its formula

**Found by** an independent test of migrations.

**How it showed.** `billing` started from `site`. A user saved `{site: "9 Oak", billing: "1 Elm"}` over "1 Elm", and both read "9 Oak". The same op over HTTP kept the billing address.

**Cause.** Both clients drop a value that equals the one on show.

**Fix.** They write it if the op's other writes would change what its formula gives (`edit/restated.ts`, and `restate` in `model/lens/lower_record.go`). A form, or a copy that repeats any other field, still leaves it to the formula, since nobody chose it there. So does an array of objects.

**Test.** `js/client/test/pending-merges.test.ts` and `client/pending_merges_test.go`.

**Cost.** Such a save evaluates the formula again.
