# A kept reference fetched its file through a record that moved

**Who found it.** The model that built [the proofs of files](../kept-references.md). In release 0.4 a part could fetch any file.

**How it showed.** Ana kept the reference of a contract whose job had left her, and named it in another job of hers. That job moved to a space of which she also held a part, before or after her edit arrived. The file followed, and she fetched it there.

**The cause.** A doubt stayed in the space that had noted it, and an edit that followed its record was not doubted at all. Her device proves a file in the space to which it sent the edit, so the new space could never have ended such a doubt.

**The fix.** A doubt says to which space its edit was sent. A move carries the doubts about its records, and an edit that follows its record is doubted like any other. When only such doubts keep a file from somebody, her node asks their spaces whether the writers have proved it, and has the answer noted.

Two other designs were considered. The chore that copies a file could have copied its proofs, but the proof of a duplicate can come after that. Or the doubts could have stayed behind, and every fetch have asked the file's sources. Then each fetch of a moved file would depend on another shard, the first space would have to judge an edit that it had not resolved, and the office could not vouch for the reference in the new one.

**The test** is `TestAMoveNeitherEndsADoubtNorKeepsAnHonestFile`, with kept references, honest copies and new photos, over two moves.

**What it costs.** A part's new photo in a job that has moved costs a row, and its first fetch by a part costs a call to the first space and a commit. That fetch waits while the first space is away. A move reads a row for each hash in its records. None of this was measured.

**Proofs that are collected.** The proofs of a file go when its space collects it, and nobody may have asked by then. At first such a doubt lapsed, so that honest photos would not be withheld for good. But then a writer had only to wait for the retention. Now each sweep of unused files asks for the proofs that its space lacks, which happens at least thirty times in a retention, and no doubt lapses. `TestAProofOutlastsItsFileInTheSpaceWhereItWasMade` shows it. A sweep makes one cheap read in another space for each such doubt that is still open.

**Review.** A model that had not written this played 70 honest stories on real nodes: seven sources of a file, five ways of moving, and a reassignment or none. It played them with the SDKs of 0.4 and 0.5, across an upgrade from 0.4, and across a restore. All held but [a copy from a field that is hidden from others](copy-in-a-moved-job-is-judged-with-no-claims.md).
