# An old app's late visit and note stayed in the space that their job had left

**Found by** an independent test of the documents' limits.

**How it showed.** Version 2 embeds visits, and makes the reference of notes cascade. Ana, offline on version 1, added one of each while the job moved to Bo's crew. Bo never got them, and at version 2 not even an export had the visit. Nobody was told.

**Cause.** By reading, `parentOf` looked for a parent only among the links of the edit's own version.

**Fix.** [An edit follows the links of every version in use](old-apps-new-child-stays-behind-a-move.md).

**Test.** The stories of an old app's new children in `lab/bugs/children-across-versions.test.js`.
