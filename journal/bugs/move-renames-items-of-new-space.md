# A move changes the id of an item that the new space already had

**How it showed.** Two spaces each had a photo `1`, in an extracted array. One job moved to the other space. The move was not refused as `id_taken`. The photos became `1@a` and `1@b`, and an update of `1` in the new space was rejected as `record_missing`. A late edit can do the same: a writer with no right to the new space created a photo under an id that it used, and was not refused as `forbidden`.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/move-renames-items-of-new-space.test.js`, which is expected to fail.

**Cost.** None.
