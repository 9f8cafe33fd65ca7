# `migrate publish` slows down on a long chain of versions

**Found by** a probe of long chains on a real node.

**How it showed.** Each version added an enum value, and a field to an array's items. Version 35 took about 2 s on busy cores, and the probe had not reached version 100 after 600 s.

**Cause.** The check of one new version makes about 260,000 allocations at version 16, and 1,020,000 at version 32. Planning it makes under 4,000. The growth has not been traced further.

**Fix.** There is none yet.

**Test.** It is in [known_test.go](../../internal/ops/check/known_test.go), and is expected to fail.

**Cost.** None so far.
