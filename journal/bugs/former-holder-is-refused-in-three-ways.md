# A former holder's work was refused in three more ways

**Who found it.** An independent test of [the guard on former holders](../who-has-held-a-record.md), by a model. Release 0.4 has no such guard, and applies the work.

| How it showed | Cause | Fix |
|---|---|---|
| A wrong lens gave Ana a job, she worked on it, and the lens was amended | Its history was read only through the amended lens | The scopes as they were before an amendment count as former scopes, if the amended version has a say in their labels |
| Her part was given to Bo's job, and her own job then moved away | The former parent was looked for only among the space's records | The copy that a space keeps of a departed record stands in for it, up to the position at which it left |
| Her edit followed its job to another space, was held there by a broken rule, and was refused at its release | The new space asked when it had met her, which it knew not to ask of a guest | An edit that was sent to another space counts as a guest's when it is released too |

**Tests.** `TestWorkOnWhatAWrongLensGaveHerOutlastsItsAmendment` in `internal/shard/scope`, and `TestWorkOnAChildOutlastsTheMoveOfItsFormerParent` and `TestAFormerHoldersEditThatIsHeldInAnotherSpaceIsReleased` in `client`.

**Cost.** The first late edit that needs former scopes compiles the catalog once for each change since an amendment, up to eight times.

**What is left.** If it is Bo's job that moves, and takes the part with it, the new space has nothing of her job, and still refuses. Only the first space can tell. Late edits are carried in batches without asking it, so that needs a new question between nodes after a refusal.
