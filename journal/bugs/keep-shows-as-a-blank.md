# A keep was shown as a blank

**Found by** an independent test of the screens, in a browser.

**How it showed.** The console's history and a tablet's outbox had an empty line for a keep. One that came too late offered "Apply again", which was refused.

**Cause.** A keep is described as an update that sets nothing. A history's events did not say that they were keeps, and the console ignored that a rejection did.

**Fix.** An event has `keep`, as an entry of the log does, and the console names the side. The example app says that a side was kept, but not which, since the SDK does not list that. Neither offers another try after `conflict_closed`.

**Test.** `js/console/test/settling.test.ts` and `examples/test/wording.test.ts`, which failed without the fix.

**Cost.** None. We expect a history that a node of 0.2 answers to show the blank still.
