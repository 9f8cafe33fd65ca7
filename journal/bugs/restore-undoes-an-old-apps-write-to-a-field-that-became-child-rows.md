# A restore undoes an old app's write to a field that became child rows

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Bo deleted the current posting, and Ana, on version 1, entered "Leeds" again. She returned first, and the facility was null, with no conflict.

**Cause.** A later value beyond a `convert` [is written again](restore-lets-an-earlier-row-beat-an-old-apps-later-value.md) over a returning row. That left out every `convert` that reads `was`, as the cookbook's does.

**Fix.** It no longer leaves those out.

**What is left.** Writes to items are still not replayed in turn. So the rows of this recipe can end with other ids or flags than before the restore, or with a conflict. That is in the known issues.

**Test.** "an old app's value stands if the earlier delete of its row returns last" in `lab/bugs/order-of-return.test.js`.

**Cost.** A returning write to such rows reads its record's history.
