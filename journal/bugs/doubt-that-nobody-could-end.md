# An honest reference stayed doubted, so colleagues never got its file

**Who found it.** An independent test of the fix to [kept references](kept-reference-fetches-its-file.md), by a model. The bug was new with that fix.

**How it showed.** Ana copied the drawing of one job into another, which then went to Bo. After a restore her edit returned, and Bo got `not_arrived` for good, with no word to her. The same came of a copy by the SDK of 0.4 that was held and then released, and of a photo that she had uploaded under release 0.4, whose edit was held until after the upgrade.

**Cause.** Only her own device could end a doubt, as it uploaded the file. In all three the doubt was made when that upload was long over, and it had left no proof, or the restore had lost that.

**Fix.** A doubt keeps her claims until she has proved the file. If only doubts keep a colleague from a file, his fetch asks what hers would have asked, at the cursor of her edit, and notes the proof. The claims are those of her last doubted edit, and the cursor is no later than its edit, or an old token could be paired with a time at which she no longer had it. A file that only she has offered, and that is stored, is not doubted at all.

To have the clients offer such files again would not reach the apps of 0.4. To trust an edit that says that it has returned would let a changed app say so.

**Tests.** `TestAReferenceThatAPartHasCopiedStillGivesItsFileAfterARestore` in `internal/ops/backup`, and `TestAFileThatOnlySheHasSentNeedsNoOtherProof` in `client`. `TestADoubtHasNoCursorFromAfterItsToken` is in `internal/shard/scope`.

**Cost.** A row with her claims for each file that she has yet to prove. A fetch that doubts still refuse scans the space once for each of up to 16 doubted edits. Neither was measured.

**What is left.** Her bytes are the only proof of a duplicate that no record of hers had named. If she sent none under release 0.4 and her edit is held across the upgrade, or a restore loses the proof and her device has dropped the bytes, the reference stays doubted until she attaches the file again. This was reasoned, and not played.

**Review.** A model tested this for a few minutes, on single nodes. Colleagues got a copied drawing after a restore, also in an item or once its first job had left her, and a photo that was held across the upgrade. A kept reference gave no file of a stranger's job, with or without a restore. Nor did a changed app pass for the only sender of a file of release 0.1, by offering its hash with other bytes, whether an admin or a user had uploaded it. Not played: a row of 0.1 whose uploaders an erasure has removed, and a doubt with a made-up epoch, which is not bounded and so shares [the open hole](../kept-references.md) after a restore.
