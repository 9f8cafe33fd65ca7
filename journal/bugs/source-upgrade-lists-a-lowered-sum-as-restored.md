# A sum that is lowered during the source's upgrade is listed as `restored`

**Who found it.** An independent test of the fixes to the PostgreSQL source, by a model.

**How it showed.** The cluster has been restored at some time. While the source is stopped for its upgrade from release 0.4, a sum is lowered. It is listed as `restored`, and reaches its row only once that line is deleted. This is new.

**The cause.** On a cluster that has been restored, the upgrade lists every row that differs from its record, since release 0.4 may have left the only copy of some work there. An edit that the feed then brings ends the line, but a sum is never taken back. The source did not know that this one had gone down on purpose.

**The fix** is `noteFalls` in `internal/ops/source/upgrade.go`. For a sum that is lower in its record, the upgrade adds up the edits that the feed has yet to bring. If they explain the whole difference, the sum may fall.
To let any edit lower it would have been simpler, but would have overwritten a row that has lost additions too.

**The test** is `TestThePreviousReleasesSumMayFallUnlessARestoreHasLostMore`, which `make test-upgrade` runs.

**The cost** is one reading of a history for each such sum, once. If the log no longer has those edits, the row is listed as before.
