# A late edit reads a space that its author may not

**How it showed.** A job's photos were an array, and a later version made them a collection. The job moved to a space that Ana may not read, where somebody changed a caption and added a photo. Ana then sent two edits over HTTP to the old space. One had a value of the wrong type, and its verdict's reason quoted the whole array as it now was, up to the limit on a reason. The other gave her photo to a job that had stayed. It was applied, and every reader of the old space then saw the new caption. That works too for a photo that was added after the move, if she knows its id, and it takes the photo from the new space. A subject that had never used the old space was refused.

**Cause.** Not confirmed. The node seems to translate the edit against the record as it is in the new space, and to put what it read there in the edit and in its errors.

**Fix.** None yet.

**Test.** `lab/bugs/late-edit-reads-the-new-space.test.js`, which is expected to fail.

**Cost.** None.
