# Two old apps that picked one lead each added him

**Found by** an independent test of the fixes.

**How it showed.** A lead was cleared, a new app appended Cy, and two old apps set the lead to Cy. The crew had him three times, with no conflict.

**Cause.** Since `a04ae5c6`, `refill` skips no equal value, even another device's refill.

**Fix.** None was tried. That commit stays, since it ended a silent loss.

**Test.** None.
