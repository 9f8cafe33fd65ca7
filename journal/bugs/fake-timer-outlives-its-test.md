# Tests of the SDK hung if they ran after the tests of tabs

**Found by** a run of some of the SDK's tests together.

**How it showed.** Three tests of a full storage timed out whenever `tabs.test.ts` had run before them in the same process, and passed alone.

**Cause.** One test spied on `setInterval` while the timers were fake. We infer that Vitest restored the spy again after the real timers were back, so that later connections never ticked.

**Fix.** The test replaces the function by plain assignment.

**Test.** The same files, in the order that hung.

**Cost.** None.
