# Scopes that were narrowed under release 0.4 were served again after a restore

**Who found it.** An independent test of upgrades and restores, by a model.

**How it showed.** Scopes were narrowed after a backup, under 0.4. The cluster was upgraded and later lost. The restore trusted its file store, and served the wide scopes.

**Cause.** A change of scopes was noted in the store only as it was published, and the store had been sealed before the upgrade.

**Fix.** Before each confirmation a sealed store is given [whatever it lacks](store-lacks-a-decision-that-stands.md), which includes the changes of scopes.

**Test.** `TestASealedStoreIsGivenTheScopesThatItLacks` in `internal/ops/backup`.

**Cost.** None of its own.
