# A photo outlives its last job if that is erased while erasures are repeated

**Found by** an independent test of the later fixes.

**How it showed.** The erasure answers 200, and the photo can still be downloaded.

**Cause.** This came with [holding kept files](restore-erases-a-photo-that-another-record-names.md), whose bug destroyed photos and was worse. A held file is spared by every erasure, and not only by those that are repeated.

**Fix.** The order to erase a file now says whether its erasure is new, and passes that on to other spaces. A new one ignores the hold, and ends it. **A file that only a rejected edit named is still held,** and by reasoning so is that of an erased field. The search that finds those serves several erasures at once, and does not know for which. One test is expected to fail for that.

**Test.** [kept-photos.test.js](../../lab/bugs/kept-photos.test.js).

**Cost.** None.
