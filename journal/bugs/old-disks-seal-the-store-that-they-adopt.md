# `adopt-files` before `cluster abandon` brought a revoked token back

**Who found it.** An independent test of failing machines, by a model.

**How it showed.** Every disk was put back, and the file store was lost. The operator adopted a new store, as the logs advised, and then ran `cluster abandon`. A token that had been revoked worked again.

**Cause.** The adoption sealed the new store from what the old disks knew, and the recovery took that seal as proof.

**Fix.** The directory notes when a store that proved nothing was adopted. The first recovery in the week after that does without the store's word, and so revokes every other token unless it is given `--keep-tokens`. Disks that are put back to before the adoption lack that note, and rightly trust the store, which a later state of the cluster sealed.

**Test.** `TestAbandonDoesNotTrustAStoreThatOldDisksHaveAdopted` in `internal/ops/backup`.

**Cost.** A healthy cluster that changes its store, and needs a recovery within a week, has its tokens revoked needlessly. Without a limit, that would hold for years.
