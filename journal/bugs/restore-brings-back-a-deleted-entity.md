# A restore brings back a deleted entity

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Bo raised a job for Acme, and Ana, who had seen that, deleted Acme. She returned first, and Acme was live again.

**Cause.** A reader shows an entity if a reference stands at a later position than its delete, and a reference that cascades undeletes it. Both went by the order of arrival.

**Fix.** A returning reference that the deleter had seen undeletes nothing, and logs the delete again at its own position. It does not if a later reference shows the entity already. The readers' rule could not change, since devices of earlier releases have it.

**Test.** `TestAReferenceThatReturnsAfterItsEntitysDeleteDoesNotBringThatBack` in `model/resolve`.

**Cost.** The entity's last cell then has the stamp of the returning edit. Its claim is still the deleter's.

**Review.** Another model played this on real nodes with undeletes, later references, races, cascades, rules, scopes, reverts and the feed of changes. The feed shows no second delete, no `allow` rule is asked, and a later reference still brings the entity back. The repeat [beat an undelete](repeated-delete-of-an-entity-beats-its-undelete.md), [stopped a revert](repeated-delete-of-an-entity-stops-a-revert.md) and [was refused under scopes](repeated-delete-of-an-entity-holds-a-scoped-users-work.md), which are all mended. The entity's history still lists the returning op as having overwritten the delete.
