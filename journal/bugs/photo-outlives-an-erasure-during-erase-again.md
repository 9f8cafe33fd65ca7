# A photo outlives its last job if that is erased while erasures are repeated

**Found by** an independent test of the later fixes.

**How it showed.** The erasure answers 200, and the photo can still be downloaded.

**Cause.** This came with [holding kept files](restore-erases-a-photo-that-another-record-names.md), whose bug destroyed photos and was worse. A held file is spared by every erasure, and not only by those that are repeated.

**Fix.** The order to erase a file now says whether its erasure is new, and passes that on to other spaces. A new one ignores the hold, and ends it. That first left out a file that only a rejected edit named, since the search that finds those serves several erasures at once. Each request for a search now says whether its erasure is new, and a search that has both kinds goes through them in stages. Release 0.3 still spared the file of an erased field, and of a late edit. [Those now count as new too](../confirming-an-erasure.md#a-held-photo).

**Test.** [kept-photos.test.js](../../lab/bugs/kept-photos.test.js).

**Cost.** None.
