# After a race, an addition read one off, behind a lens that truncates fractions

**How it showed.** A version kept a count in twelfths, and its lens went back with `int(n * 12.0)`. After two races, an app that had seen everything wrote -757 and read -758. One of about 10,000 random histories of a sum showed it.

**Cause.** The write was joined to an earlier addition, and the two were added in twelfths. Floating point left the total a hair from a whole number, and the lens truncated it.

**Fix.** None yet. We tried giving no scale to a lens between an int and a number, so that such additions are never joined. That mended this history. But each edit of a backlog then adds a cell behind every such lens,
and additions that race are still made in floating point and truncated. A lens should round instead, with `int(math.round(n * 12.0))`.

**Test.** `TestAnAdditionReadsAsWrittenBehindALensThatTruncatesFractions` in `model/lens/known_test.go`, which is expected to fail.

**Cost.** None.
