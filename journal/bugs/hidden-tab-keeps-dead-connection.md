# A background tab held a dead connection for eight minutes

**How it showed.** After a socket went silent, the visible tab's verdict took 495 s.

**Cause.** Silence is counted in ticks, and a hidden page gets one a minute.

**Fix.** A tab whose timers are that slow [loses the lead](frozen-tab-is-never-replaced.md) to one whose timers run.

**Test.** "a leader that answers messages but whose timers have stopped is replaced" in `js/client/test/tabs.test.ts`.

**Cost.** None.

**Review.** If any answer counts, whatever its beat, no tab takes over and the test never ends. A real browser's throttling was not tried.
