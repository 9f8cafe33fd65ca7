# A photo outlives its last job if that is erased while erasures are repeated

**Found by** an independent test of the later fixes.

**How it showed.** The erasure answers 200, and the photo can still be downloaded.

**Cause.** This came with [holding kept files](restore-erases-a-photo-that-another-record-names.md), whose bug destroyed photos and was worse. A held file is spared by every erasure, and not only by those that are repeated.

**Fix.** The order to erase a file now says whether its erasure is new, and passes that on to other spaces. A new one ignores the hold, and ends it. That first left out a file that only a rejected edit named, since the search that finds those serves several erasures at once. Each request for a search now says whether its erasure is new, and a search that has both kinds goes through them in stages. The hold still spares the file of an erased field, and of an edit that arrives after the erasure and before `erase again` ends. Such a file goes once it is unused. Neither case was tried: a field's erasure does not record whether it is a repeat, and to take a repeat for a new one destroys a photo.

**Test.** [kept-photos.test.js](../../lab/bugs/kept-photos.test.js). Those two cases are expected to fail.

**Cost.** None.
