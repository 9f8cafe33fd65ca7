# A quiet space refused work from before its scopes

**Who found it.** An independent test of the fix to [the week of trust](any-record-could-be-changed-for-a-week.md), by a model. That week had covered the bug.

**How it showed.** Under release 0.4, Ana synced a whole depot for the first time, and worked offline. The cluster was upgraded, and scopes were published. Her edit was refused, as one to a record that she was not known to have held. So was one under scopes that were changed after the upgrade. Any edit to the depot between her first sync and those rules made it pass.

**Cause.** Release 0.4 notes only the position at which it met a subject. Her time was taken from the log's next entry, which in a quiet space is later than the scopes. By reading, so is the first entry of a log that has been trimmed past them.

**Fix.** A subject whom a space has met with no leases came before the upgrade, whose time the cluster has. That time is now kept with her first leases. It is not used in a cluster that was founded for a restore.

To give her the benefit of the doubt was the other option. But a new depot is usually imported, given scopes and then synced by everybody before its first edit, so all of them could have changed all that was imported.

**Test.** `TestScopesThatFollowTheUpgradeTakeWorkFromAQuietSpace` in `internal/shard/scope`.

**What is left.** If the scopes were published under release 0.4 too, nothing says which came first. Her edit is refused and kept: see [the script](../../lab/open/scopes/work-on-a-whole-copy-is-refused-if-04-adopted-scopes-in-a-quiet-space.mjs).

**Review.** A model read `endOfNoLeases` and its readers, and saw no way for it to admit a user whom the space first met after the upgrade. Scopes that were adopted or changed after the upgrade let her work through on a real node. A restore around the upgrade was not played.
