# A pending change to a new child stops showing while its parent moves to and fro

**How it showed.** In the promise check's main run, with seed 8634 on five nodes, a device showed a photo that it had deleted. It had added and deleted the photo in a space that the job had left, and both edits were applied in the new space.
The job then came back and left again. The first space's feed told of that while the other lagged. The test shows the same with a change that is still pending, and that they have one cause is inferred. Nothing stored is wrong.

**Cause.** By reading, an op on a record that has left its space is shown only on a record whose `origin` is among the edit's identities. A record has no `origin` in the space where it was created.

**Fix.** None yet, and nothing has been tried.

**Test.** `lab/bugs/pending-change-leaves-an-older-copy.test.js`, which is expected to fail.

**Cost.** None.
