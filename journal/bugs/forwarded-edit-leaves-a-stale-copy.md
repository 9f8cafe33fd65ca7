# A new child went from an old copy of its parent

**How it showed.** In the promise check's main run on five nodes, with seed 9048. A device added a photo to a job that had just moved from its first space to a second, and showed the photo on the copy in the second.
The edit was forwarded and applied there, and the job went back to the first space at once, with the photo. It then left again.
The second space's feed was behind, so the device still showed the copy there, but for a second it showed it without the photo. Nothing stored was wrong.

**Cause.** A device notes which of an edit's records have left the edit's space, and then shows an op on such a record only where it finds that very record. The first space's feed told of the photo's arrival and departure, so the photo was noted too.
The old copy in the second space was from before the photo existed, so the device took the photo to be elsewhere, and hid the op that creates it. The verdict had no part in this.
The rule is older than the one that a pending op shows only on the record that it names. The Go client had the same mistake, which showed only once it next rebuilt its view.

**Fix.** A record that an edit creates is not noted as having left, if the space's log had the edit before that. The op then goes by its parent, as it did until the photo came home.

**Test.** "a new photo stays on an old copy of its job, when both have come home and left again" in `js/client/test/moves.test.ts`, and `TestANewChildStaysOnAnOldCopyOfItsParent` in `client/moving_view_test.go`.

**Cost.** The SDK's core passed 138,000 bytes, so its size guard is now 139,000.

**Review.** A second reader varied the SDK's case on a real node: two photos and a change to the job in one edit, a later pending change to the photo, a colleague who deletes the photo, and another photo that takes its id in the first space.
The old copy kept its own photos, the namesake was untouched, and nothing stayed pending. No bug was found. The Go client was not tried.
