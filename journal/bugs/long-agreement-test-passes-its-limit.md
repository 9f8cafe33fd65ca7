# A round of the long test of agreement exceeds its limit on a busy machine

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** `make test-long` allows each of 20 rounds 315 s of the processor's time. On a busy machine, the round from edit 6000 exceeded that at `4ff934d9`, and the round from edit 22500 did at `0e3c4e91` (319 s) and at `4e60632f` (326 s).
A round stops there, so the rest of it is not compared. At `4e60632f` the other 19 rounds passed, and Go and TypeScript agreed as far as that one went.

**Cause.** In round 6000, two crowded histories take three quarters of the time. Nearly all of one's goes on showing both sides of 2,231 conflicts, at 38 ms each, which does not grow with the history. Round 22500 has the same pattern.
Busy cores do less in a second of their time, and we have not run these rounds on a quiet machine.

**Fix.** None yet. The limit is unchanged.

**Test.** None but that round: `LENS_FUZZ_EDITS=30000 npm test -w client -- lens-agreement -t 'from edit 22500$'`, in `js/`. It is not part of `make test`.

**Cost.** None.
