# The example's cards named no job, and nothing counted them

**Found by** a test of the example app in Chromium, by a model.

**How it showed.** With work on several jobs, a pending card named none and a rejected one gave an id. At 1440 by 900 the outbox was out of sight, so a conflict
went unnoticed.

**Cause.** Only the cards of conflicts and of unsaved text looked up a title, and the header showed only the connection.

**Fix.** Every card gives its inspection's title, or its id once that has left the tablet. The header has a button that counts the cards which need a look, and
scrolls to them. An edit of an existing photo still names no inspection.

**Test.** "each card names its job" in `examples/test/cards.test.ts`.

**Cost.** None.
