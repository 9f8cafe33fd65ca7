# A sum that is lowered during the source's upgrade is listed as `restored`

**Who found it.** An independent test of the fixes to the PostgreSQL source, by a model.

**How it showed.** The cluster has been restored at some time. While the source is stopped for its upgrade from release 0.4, a sum is lowered. It is listed as `restored`, and reaches its row only once that line is deleted. This is new. `lab/open/user/upgrade-lists-a-lowered-sum-as-restored.mjs` fails, and its control passes. It needs `SHAPESHIFT_04`, a built checkout of 0.4.

**The cause** is `mayHaveOldLosses` in `internal/ops/source/compare.go`, which has not been proved by a fix. The upgrade's comparison takes the lower figure for a restore's loss.

**It is open.** No fix has been tried or designed. The same test found that a restore after an upgrade overwrote the database's rows if an earlier restore had been under 0.4. That has been fixed, and must stay so.
