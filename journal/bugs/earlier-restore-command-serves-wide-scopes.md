# The restore command of release 0.4 had a newer cluster serve scopes that had been narrowed

**Who found it.** An independent test of upgrades and restores, by a model.

**How it showed.** With only backups left, the restore revoked all tokens, and served the backup's wide scopes.

**Cause.** The command had to ask for the scopes to be revoked, and the earlier one never does.

**Fix.** It must now ask for them to be kept. It also reads changes of scopes from the catalogs of other backups and of the old cluster, since the lists of release 0.4 lack them.

**Test.** `TestTheRestoreCommandOfAnEarlierReleaseServesNoScopes` in `internal/ops/backup`.

**Cost.** After a restore by the earlier command, the rules must be published again. A cluster of 0.4 needs its own command to restore a backup that has scopes.
