# A late write to an unwrapped field stayed hidden behind a row with the position `0`

**How it showed.** An HTTP writer moved a second visit to the front with the position `0`. Ana's unseen write to the first visit's name was applied, and never showed.

**Cause.** To make her row the first again, the server looked only among the positions that the SDK makes, and none of those comes before `0`.

**Fix.** It then takes any lower text. If a row has the lowest of all, a single space, her row gets that and the other gets two spaces.

**Test.** `TestAWriteToTheFirstRowShowsThoughAnotherHasAHandPickedPosition` in `internal/shard/space/aim_test.go`.

**Cost.** In that last case the edit also writes the other row's position.

**Review.** Its test fails without it. We looked for a position that would make the search for a lower one fail. An empty one cannot be written, and a row that has none goes by its birth. Beyond the test's five positions, that was by reading.
