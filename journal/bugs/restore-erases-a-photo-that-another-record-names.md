# A restore erased a photo that another record named

**Found by** an independent test of the operator's tools.

**How it showed.** After a backup Bo gave one job's photo to another, and the first job was erased. The restore repeated that erasure before Bo's edit had returned, and deleted the photo.

**Cause.** The list of erasures said nothing of files, so the repeat went by what named them in the backup.

**Fix.** The list has each file that an erasure took or kept. A repeat holds the kept ones until it has erased the records. They first had lines of their own, which would have broken programs that read the list. So `erase list` puts them inside a record's line, and HTTP gives them only with `files=true`. Release 0.2 did not note what it kept.

**Test.** `TestARestoreErasesJustTheFilesThatTheFirstErasureTook` in [planted_test.go](../../internal/services/erasure/planted_test.go).

**Cost.** One more note in the file store for each batch of files that are erased, and two calls for each kept file in every restore.
