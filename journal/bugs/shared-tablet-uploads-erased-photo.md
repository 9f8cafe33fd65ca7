# A shared tablet uploads the photo of an erased record, and the server keeps it

**How it showed.** Ana attached a photo to a customer offline, and signed out. The customer was erased. Bo signed in on the same tablet and synced, which took the values out of Ana's pending edit. When Ana signed in again, her edit was rejected, but her photo was uploaded. The server served it, and the tablet still had it after a restart. Without Bo's sync, both dropped the photo within about a second.

**Cause.** The server learns that a file belongs to an erased record from the late edit that names it. A device that heard of the erasure first took the reference out of that edit, but left its upload, which the server then took for any other.

**Fix.** An upload counts the edits that have named it. When an erasure of a record or of a field takes the file out of the last of those, the upload goes in the same transaction, and the device's copy follows. A file that another edit has named is still sent.

**Test.** "a photo for an erased record is not sent, though a colleague hears of the erasure first" in `js/client/test/files.test.ts`.

**Cost.** An upload's row has one more field. One that an older SDK wrote lacks it, and is sent as before.

**Review.** The test fails without the fix. We looked for a photo that it now loses, since it marks every unsent copy with that hash. One that was attached in two spaces, and erased in one, was still sent to the other and read there, which is now a test. We found nothing.
