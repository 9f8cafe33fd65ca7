# A shared tablet uploads the photo of an erased record, and the server keeps it

**How it showed.** Ana attached a photo to a customer offline, and signed out. The customer was erased. Bo signed in on the same tablet and synced, which took the values out of Ana's pending edit. When Ana signed in again, her edit was rejected, but her photo was uploaded. The server served it, and the tablet still had it after a restart. Without Bo's sync, both dropped the photo within about a second.

**Cause.** Not confirmed. The edit no longer names the file when it reaches the server, and the reminder to upload the file seems to outlive the erasure.

**Fix.** None yet.

**Test.** `lab/bugs/shared-tablet-uploads-erased-photo.test.js`, which is expected to fail.

**Cost.** None.
