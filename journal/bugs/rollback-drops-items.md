# After a rollback, an old app's write deleted records that the withdrawn version had created

**How it showed.** Version 2 made an array of photos a collection, and Cleo created one. Version 2 was rolled back. An old app that had added a photo offline then synced, and Cleo's photo was gone.

**Cause.** A slot's rule was looked up only in the live versions and the writer's. None of them shows the collection, so its items no longer merged.

**Fix.** A field that none of those versions shows keeps the rule of the latest version that did. A story in the cookbook expected the loss, and now expects the merge.

**Test.** The stories "what a withdrawn version wrote still merges" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** None.

**Review.** The withdrawn version created one item and moved another, and an old app then changed the moved one and added a third. All three ended as meant, with no conflict. The vectors fail without the fix.
