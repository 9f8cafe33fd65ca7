# The child of a rejected job followed another job with the same id

**Who found it.** An independent test of [the fix that supplies homes](child-of-a-job-that-moved-twice-is-stranded.md), by a model. In release 0.4 the child stayed behind, with no parent.

**How it showed.** Offline, Ana created the job `j`. Another `j` passed through her space on its way to a third, so her create was rejected as `id_taken`. She then saved a visit to her job. It was applied in the third space, below the other job.

**Cause.** Her device showed neither job, so the op named its parent by id alone. The leader supplied the home of the record to which that id belongs.

**Fix.** Before it supplies a home, the leader asks whether it has rejected this device's create of that id since the other record left. If so, it makes the op need that create, as the device would have before it heard. The edit is then rejected as `record_missing`, and kept.

**Options.** The first design had the clients name the rejected create. That takes two implementations, forgets a rejection that the app has dismissed, and leaves the regression in every app of 0.2 to 0.4.
We also weighed a record that was raised in this very space. Two creates of one id in one space mean one record, and a device may create a record that it has on show, so its child rightly follows.

**Test.** `TestAnEditAfterARejectedCreateLeavesItsNamesakeAlone` in [parents_test.go](../../internal/shard/routing/parents_test.go).

**Cost.** A push that names such a record reads the space's kept edits once, if its subject has had a rejection there since the record left. The leader cannot tell once the rejected edit has expired, or if its subject had no room to keep it.

**What is open.** If the other record was still in the space at the rejection, the device shows it under that id, and a new child goes below it, as in release 0.4: `lab/open/native/child-of-a-rejected-job-follows-its-namesake.mjs`. A reference is a plain id, so not even the device knows which job its user meant. To reject such a child would stop her from ever adding to the job that she sees.

**Review.** Another model read the fix and its tests, and found no fault. It did not play the fix on a real node.
