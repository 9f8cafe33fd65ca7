# A former holder's work was refused in five more ways

**Who found it.** An independent test of [the guard on former holders](../who-has-held-a-record.md), by a model. Release 0.4 has no such guard, and applies the work.

| How it showed | Cause | Fix |
|---|---|---|
| A wrong lens gave Ana a job, she worked on it, and the lens was amended | Its history was read only through the amended lens | The scopes as they were before an amendment count as former scopes, if the amended version has a say in their labels |
| Her part was given to Bo's job, and her own job then moved away | The former parent was looked for only among the space's records | The copy that a space keeps of a departed record stands in for it, up to the position at which it left |
| Her edit followed its job to another space, was held there by a broken rule, and was refused at its release | The new space asked when it had met her, which it knew not to ask of a guest | An edit that was sent to another space counts as a guest's when it is released too |
| She may write to all of her crew's space and has a part of the depot, to which a colleague's job moved. With no right to the depot her work was applied, and with that part it was refused | The depot knows nothing of what she held elsewhere | If her token holds all of the space to which she sent the edit, she counts as having held the records that have arrived. The other guards still bind her |
| Her connected tablet held the whole space, and was sent a new job after scopes were published, or in a space that had been empty. She then got a token for a part | Only the pull by which a space met her gave a lease, so a long connection also outlasted it | In a cluster with scopes, a whole feed of a writer pulls its next change if it has had no lease, and every half hour |

**Tests.** `TestWorkOnWhatAWrongLensGaveHerOutlastsItsAmendment` in `internal/shard/scope`, and `TestWorkOnAChildOutlastsTheMoveOfItsFormerParent` and `TestAFormerHoldersEditThatIsHeldInAnotherSpaceIsReleased`, `TestAPartOfTheNewSpaceTakesNothingFromAWriterOfTheOld` and `TestWhatAWholeDeviceIsSentLiveCountsAsHeld` in `client`.

**Cost.** The first late edit that needs former scopes compiles the catalog once for each change since an amendment, up to eight times. Where there are scopes, each live change to a whole writer reads the clock, and each such feed makes two more pulls an hour while its space is written.

**What is left.** If it is Bo's job that moves, and takes the part with it, the new space has nothing of her job, and still refuses. Only the first space can tell. Late edits are carried in batches without asking it, so that needs a new question between nodes after a refusal.

A first download from a node whose disk is full leaves no lease either, since nothing can be stored. To hold the download back would stop the reads that such a node is promised to serve, and to believe her later word would let a newcomer change what her crew once had. Neither was done.

**Review.** A model that had not written this read it, and found nothing. On three real nodes, a connected device with the whole space got each live change throughout a rolling upgrade from 0.4, and offline work on reassigned jobs was applied at each step.
