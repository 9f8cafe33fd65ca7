# A split that was rolled back still merged two texts by their parts

**Found by** the random test of saves.

**How it showed.** After the rollback, two people wrote "1 Elm, York" and "The depot" in an empty field. It read "The depot, York". Two arrays merged in the same way after an `unwrap` had been rolled back.

**Cause.** The server and the devices cut a write by every lens that had ever been published.

**Fix.** A withdrawn lens cuts a write only if an app that still shows its parts is involved: that app makes the write, or has made one which the author had not seen. To ignore the lens altogether would have given such apps, which keep syncing, a conflict for each change to another part. A device shows a pending write by the lenses of the head and of its own version.

The first form of the fix still told somebody whose text had been replaced knowingly, because a claim on its unchanged city had survived.

**Test.** [withdrawn.yaml](../../spec/vectors/lenses/withdrawn.yaml) and [withdrawn-split-cuts-a-text.test.js](../../lab/bugs/withdrawn-split-cuts-a-text.test.js).

**Cost.** After the rollback, two racing changes to different pieces of the text are a conflict again, as they were before the split.
