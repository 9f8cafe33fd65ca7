# A stale form silently removed its own writer's work at a newer version

**Found by** an independent test of the back office.

**How it showed.** One writer served forms at two versions. One wrote a visit's new field, and the other removed the visit with an older `seen`. There was no conflict.

**Cause.** [An earlier fix](stale-delete-hides-another-forms-work.md) compared only the fields of the remover's version.

**Fix.** What the writer has written since its cursor counts as unseen if the remover's version cannot show it. That covers the items of a list which that version lacks, too.

**Test.** [`TestARemovalHasSeenWhatItsBaseShowsAndNoMore`](../../internal/edge/api/deleted_saves_test.go).

**Cost.** None.
