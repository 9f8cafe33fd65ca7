# An old app's new child stays behind when its parent has moved

**Found by** three independent tests: of rollbacks, of histories under faults, and of the documents' limits.

**How it showed.** Version 2 embeds readings in their job. Ana, offline on version 1, adds a reading while the job moves. Her edit was applied in the old space, where version 2 shows it nowhere, and nobody was told.

**Cause.** A move took children by the links of every version in use. A late edit was routed only by those of its own version, in which the job's id is plain text.

**Fix.** `Translator.BoundAbove` is now the one definition of a record's parents, and an edit follows those links as well as its own. An op that does not know a link cannot give the parent's home, so it means whichever record has that id in its space.

The edit's own links still count when they no longer bind. We reasoned that dropping them would harm released SDKs, which infer from a verdict that a new child's parent was in the same space.

**Test.** `lab/bugs/children-across-versions.test.js`, for a job that was born in the space and for one that had moved there.

**Cost.** An old app that puts an existing child below a parent in another space is now rejected as `record_missing`, as a new one is. Its new child of a parent that it is cut off from is `forbidden`.
