# A frozen tab held the connection for all the others

**How it showed.** Twelve seconds after Chromium froze the older tab, the visible one said `synced` on stale data, and its edits
got no verdicts.

**Cause.** A frozen page still answers messages from other tabs, though its timers and its socket have stopped.

**Fix.** The leader's answers carry a count of its timer's beats, and an answer counts only if that has moved. The tab that takes
over has the new lock to itself for half a second.

**Test.** "a leader that answers messages but whose timers have stopped is replaced" in `js/client/test/tabs.test.ts`.

**Cost.** A leader whose thread is blocked is replaced after 6 s, where it had 8.

**Review.** If any answer counts, whatever its beat, no tab takes over and the test never ends.
