# A restored cluster did not know of the devices that were away

**How it showed.** After a restore the census was empty. So the collector would keep a photo that an absent device's edit names for only one
retention, and `migrate status` showed old versions as unused.

**Cause.** Each part of a backup held its shard's sightings, but a restore passed over them.

**Fix.** A restore puts each sighting in the shard that is now its home. Backups that were taken earlier have them too.

**Test.** `TestARestoredClusterKnowsOfTheDevicesThatAreAway` in `internal/ops/backup/devices_test.go`.

**Cost.** None.

**Review.** The test fails if a restore passes over sightings. Nothing else was tried.
