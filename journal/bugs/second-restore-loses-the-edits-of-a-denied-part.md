# A second restore lost the edits of a tablet that the first had denied its part

**Found by** an independent test of the operator's tools, by a model. Release 0.4 does not have it, since it served parts at once after a restore.

**How it showed.** After a restore from a backup alone, parts are denied until the rules are published. Ana's tablet sent her edits again, and was denied. When that backup was restored once more, they were gone, and nothing listed them.

**Cause.** The SDK took that denial for a loss of access, and dropped her history with the copy.

**Fix.** It knows this denial by its reason, and keeps her own edits. The copy still goes, since the scopes may have been narrowed. Her next download brings the erasures, and an ordinary denial or a sign-out with `remove` leaves only a stub.

**What else we weighed.** A stub alone would have told her, and still lost work that 0.4 brought back. To hold the feed in place of denying it would leave on show what she may no longer read. A new field in the frame would need a capability, and other reasons are already known by their first words.

**Tests.** The last four in `js/client/test/dropped-history.test.ts`, against a real node, so they also fail if the reason changes.

**Cost.** At first, an erasure reached those edits only once the rules were published and she had synced.

**Review.** An independent test by a model searched a real tablet's files after this denial. A change of crew, a sign-out and `leave` removed her earlier edits. So did an erasure once the rules were published, also of a job that had moved or left her part.
It mended [an edit from during the denial that stayed](an-edit-made-while-a-part-is-denied-outlasts-access.md), and [the wait of an erasure](an-erasure-waits-for-the-rules-on-a-denied-tablet.md).
