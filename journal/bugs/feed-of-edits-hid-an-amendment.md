# The feed of edits and webhooks never told of an amendment

**Found by** a review of the admitted issues of release 0.4, and an independent test of clients and connectors, by a model.

**How it showed.** A receiver kept a depth of 30 m from a wrong lens, and no later event said so. A program that saved its copy with the next event's cursor as `seen` turned 300 cm into 3,000, with no conflict.

**Cause.** `Events` dropped the catalog's revision from the reader's cursor, and stamped the present one. Only a single space's `changes` compared the two.

**Fix.** Both feeds now use `scene.isOutdated`. The first edit after such a change has every collection in `stale`, and a cursor that moves past no edit keeps the old revision. A `gap` for each space was the other option, but it would send every receiver to read every quiet space again, and make `--once` fail.

**Test.** `TestTheFirstEditAfterAnAmendmentSaysThatEveryCopyIsStale` in internal/ops/webhook.

**Cost.** A space that had no further edit sent nothing. [A later fix](webhook-of-a-quiet-space-is-not-told-of-an-amendment.md) gave the news an event of its own, and replaced that test.

**Review.** An independent test, by a model, amended a lens under a webhook in a cluster with nodes of 0.4 and 0.5, and all 12 spaces sent `stale`. A space with no later edit sent nothing, as the cost says. By the code, a leader of 0.4 still stamps the present revision and says nothing.
