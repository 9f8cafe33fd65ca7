# One timestamp froze every device in a space

**How it showed.** A timestamp whose fraction was 900,000 zeros and a 1 blocked colleagues' apps, at every launch.

**Cause.** The pattern that left out the last zeros took quadratic time.

**Fix.** The zeros are counted from the end, without a pattern.

**Test.** "a timestamp with a very long fraction takes no longer than its length" in `js/client/test/queries.test.ts`.

**Cost.** None.

**Review.** With the old pattern the test had not ended after 70 s. Fractions of 900,000 digits that were all zeros, ended in a one, alternated, or
had no zone each took under 15 ms.
