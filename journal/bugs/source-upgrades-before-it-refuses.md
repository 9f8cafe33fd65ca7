# The source upgraded its schema and then refused the tables, so that neither release ran

**Found by** an independent test of the source's checks and comparisons, by a model.

**How it showed.** Release 0.4 followed a table with a deferrable key if that had `REPLICA IDENTITY FULL`, and asked for just that. Release 0.5 refused it, and took it out of the publication. Release 0.4 then refused the schema. Nothing was synced until the key had been made again, and the slot kept WAL meanwhile.

**The cause.** The schema was upgraded as it was read, before any check. Every deferrable key was also taken for one that makes updates fail, which it does not with a whole identity.

**The fix.** The upgrade waits for the moment at which a new source would make its schema. A table with a whole identity and no partitions stays published.

**The test** is `TestThePreviousReleaseGoesOnIfItsSetUpIsRefused`.

**The cost.** Until the upgrade is done, the source reports no figures.
