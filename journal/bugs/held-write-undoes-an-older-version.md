# A held edit undid what its own device had since written in an older version

**How it showed.** A tablet's change to a city was held. Its older app then replaced the whole address, and the held city later overwrote that, as a conflict. So did a held address overwrite a city that an older version had as a field.

**Cause.** A write with no base marked only its own field as replaced, and a held write spared only the parts of newer versions.

**Fix.** A write marks the parts that it replaces, and a held write spares those of any version.

**Test.** `TestAHeldWriteYieldsToWhatItsDeviceHasSinceChangedInAnOlderVersion` in `internal/shard/space/held_test.go`.

**Cost.** None.

**Review.** With the parts of older versions passed over, the test fails. Nothing else was run against it.
