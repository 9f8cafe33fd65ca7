# A device waited for minutes behind a silent zone

**Found** by an independent test of the SDK, by a model. Release 0.3 has it too.

**How it showed.** An app listed 30 nodes zone by zone, and one zone fell silent. Ten devices of 60 took from 26 s to over 80 s to sync.

**Cause.** A device tried six neighbouring URLs, and after a failed race moved its start by only one.

**Fix.** Each device shuffles the URLs, and after a failed race goes on past those that it has tried.

**Tests.** "devices seldom try only the nodes of one zone…" and "a race that has failed is followed by one among other nodes" in `js/client/test/dialling.test.ts`.

**Cost.** None.

**Review.** An independent test of this fix, by a model, read the change, and showed what remains: `lookUp` still begins with the first URL, so each one waits 10 s while that node is paused.
