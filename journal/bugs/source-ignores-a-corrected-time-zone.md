# A corrected `--time-zone` leaves every record wrong

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** The source was started with the wrong zone, and then with the right one. The records kept times that were five hours off, and nothing was listed.

**The cause.** The signature by which the source knows that it must compare the tables lacked the zone.

**The fix.** It has the zone of each column with local times, in `internal/ops/source/mapping.go`.

**The test** is `TestAnotherTimeZoneCausesAComparison`.

**The cost.** The rows decide. A time that was entered in the field, and written back under the wrong zone, is now read from its row under the right one, and so shifts.
