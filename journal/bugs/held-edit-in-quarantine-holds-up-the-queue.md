# A held edit to a quarantined space held up a device's queue

**Found by** reading the fix for [a download that stalled a Go device](go-download-stalls-healthy-edits-behind-a-held-one.md). It was listed for the Go client alone, but a test showed it in the SDK too.

**How it showed.** A broken rule held one of Ana's edits, and its space was then quarantined. Once she had reconnected, her edits to a healthy space got no verdicts until the quarantine ended.

**Cause.** A device asks about its held edits by sending them again, ahead of its queue. The server put that push off, and ignores every push behind one that it has put off. The device then sent the same pushes again.

**Fix.** If the server puts off a push that begins with such a question, the device builds its pushes anew, and leaves its questions out until nothing else is queued. The server has a held edit already, so no order changes. An edit that is sent again after a restore is no question, and keeps its place. The SDK tells the two apart by a new flag, `asks`, on the queued edit. Earlier releases ignore it.

We did not put questions last in every case, since a device that never stops editing would then never ask.

**Test.** [questions_test.go](../../client/questions_test.go) and [held-edit-in-quarantine.test.js](../../lab/bugs/held-edit-in-quarantine.test.js). Both hung without the fix.

**Cost.** During the quarantine, an edit to a healthy space can still wait out the pause that the server named, which is at most 7.5 s. The device does not count as synced until its question is answered. A push that begins with a question and meets a busy node is uploaded once more.
