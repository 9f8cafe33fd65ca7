# A photo outlives its last job if that is erased while erasures are repeated

**Found by** an independent test of the later fixes.

**How it showed.** The erasure answers 200, and the photo can still be downloaded.

**Cause.** This came with [holding kept files](restore-erases-a-photo-that-another-record-names.md), whose bug destroyed photos and was worse. A held file is spared by every erasure, and not only by those that are repeated.

**Fix.** **It is still open.** No fix has been tried.

**Test.** `lab/bugs/kept-photos.test.js` is expected to fail.

**Cost.** None.
