# Settling many conflicts cost their square

**Found** by an independent test of how the clients' calls grow, by a model.

**How it showed.** With a screen that reads `db.conflicts` on each change, to keep the winners of 200 conflicts took 0.9 s of CPU, and of 2,000 it took 41 s.

**Cause.** The edits of those calls shared their commits, but each call then made a commit of its own to end its notice. The screen read the whole list again after each. `dismiss` had the same fault.

**Fix.** The steps of the calls that come at the same time share one commit.

**Test.** "conflicts that are settled or dismissed at once share their commits" in `js/client/test/settling.test.ts`.

**Cost.** None.
