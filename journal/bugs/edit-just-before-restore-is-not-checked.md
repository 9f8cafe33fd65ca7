# An edit that was applied just before a restore was lost without a word

**How it showed.** It was found while testing another fix. If the change that brought an edit arrived together with the news of a
restore, the edit was never set aside.

**Cause.** Both were recorded in one transaction, which kept the edit as if the restored cluster had confirmed it.

**Fix.** A Close is recorded in a transaction of its own.

**Test.** "if a restored cluster was backed up before it…" in `js/client/test/consistency.test.ts`.

**Cost.** None.

**Review.** If a Close shares its transaction, the test finds that the lost edit is not set aside.
