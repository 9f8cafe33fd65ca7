# Two old apps that picked one lead each added him

**Found by** an independent test of the fixes.

**How it showed.** A lead was cleared, a new app appended Cy, and two old apps set the lead to Cy. The crew had him three times, with no conflict.

**Cause.** Since `a04ae5c6`, `refill` skips no equal value, even another device's refill.

**Fix.** The claim that marks the gap goes when the first old app fills it, so the second meets that value as in any race.

**Test.** [wrap.yaml](../../spec/vectors/lenses/wrap.yaml).
